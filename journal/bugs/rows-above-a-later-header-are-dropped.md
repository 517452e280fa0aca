# Rows above a later header were dropped as titles

**Found by** a tester (a model), part "files".

**Showed.** In a file joined from two exports, the second header named more columns and won. The first export's rows were skipped.

**Cause.** Lines above the header were only tried as rows under that header.

**Fix.** They are also tried under each earlier line that could be a header, with each delimiter, and one such row fails the import.
So does a header line that is as good under two delimiters, where the comma used to win.

**Cost.** A second pass over the titles of files that have titles or unknown columns.

**Tests.** `TestRowsAboveASecondHeaderAreNoTitles`, `TestDamageSparesOtherRows`.
