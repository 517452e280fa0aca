# A pipeline loaded a grown copy whole after a TRUNCATE

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** After a TRUNCATE or a swap with an empty table, a loaded file that had grown under a new name brought its old rows back. After a DELETE it was refused.

**Cause.** Only the table's ledger had the digests of a file's first, last and least rows, and it goes with the table.

**Fix.** The history has those digests too: from the receipt, from a manifest's claims, or from the ledger's sample if another import loaded the file. It judges only the files of earlier tables, so a mended copy still loads after an UNDO. Under `on_duplicate` files may repeat rows, as in the ledger.
A claim for every file would have been less code, but is one more transaction for each.

**Cost.** Up to five more keys in the history for each file, and two more reads. Snapshots that begin alike now fail after a TRUNCATE as they did after a DELETE, unless a folder or SET tells them apart or the pipeline has `on_duplicate`.

**Tests.** `TestAGrownCopyBringsNoRowBackAfterATruncate`, `TestAManifestBringsNoGrownCopyAfterATruncate`, `TestAMendedCopyLoadsAfterAnUndoOrUnderOnDuplicate`.
