# A write that read its own past hit other rows

**Found by:** a tester (a model), part "queries".

**Showed:** The manual's repair by AS OF mended 2 of 100 rows of a table without a primary key.

**Cause:** Such rows are found again by their values. A row that was first read in the past was filed under its old ones.

**Fix:** A scan of the past files no rows.

**Cost:** None.

**Test:** `TestAWriteThatReadsItsOwnPastFindsItsRows`.
