# A rewrite that had expired counted as new under `on_duplicate`

**Found by** a developer (a model), who read the rules for a lake's order.

**Showed** as a stale price that won, once the commit that had compacted its file was gone from the log.

**Cause.** Such files went by their times or sequence numbers, unless a count showed that some commit had been no append.

**Fix.** No right answer can be known. Two appends and a rewrite of the first leave the same checkpoint as an empty table and two appends, with the rows in the other order. So any expired commit leaves the order open, except a Delta table's first. The import fails only if it must choose between different rows of such commits. Distinct keys, equal rows, and a correction that the log still has all load.

**Cost.** A table that was only appended to is refused too, if its corrections have expired.

**Test.** `TestARewriteThatHasExpiredIsNotTakenForNew`, `TestIcebergFilesWithNoSequenceNumbersGoByTheirSnapshots`.
