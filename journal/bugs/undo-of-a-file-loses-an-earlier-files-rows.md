# Undoing a pipeline's file took a row of an earlier one

**Found by** a tester (a model), part "features".

**Showed.** A small correction overtook a night's file. Its undo deleted the row, and the night stayed `loaded`.

**Cause.** Under `'replace'` files went side by side, and tickets settled who won. The correction had replaced nothing, so its undo had nothing to restore.

**Fix.** Files take turns under `'replace'` too. A file that failed and was retried was [another bug](undo-after-a-retry-loses-the-retried-files-row.md).

**Cost.** Files that share a key load one after another, and a large file, a manifest or one that is held up delays all later ones. Each small file is read twice.

**Tests.** `TestUndoOfACorrectionBringsBackTheEarlierFilesRow`.
