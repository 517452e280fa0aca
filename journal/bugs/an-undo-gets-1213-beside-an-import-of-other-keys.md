# An UNDO gets 1213 beside an import of other keys

**Found by:** a tester, a model, on 0.8.0.

**How it showed:** The undo of a DELETE failed for as long as an older import was staged and unpublished.

**Cause:** Its search for rows that were put back made up a snapshot of the table before the DELETE. That lacked the overtaken jobs, so the read asked for the import's outcome.

**Fix:** The plan has the snapshot that the catalog kept.

**Cost:** None.

**Test:** `TestAnUndoOfADeleteNeedsNoOutcomeOfAnImportOfOtherKeys`.
