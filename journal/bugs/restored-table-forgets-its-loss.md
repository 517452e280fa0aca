# A restored table forgets its loss

**Found by:** a tester (a model), part operator.

**Showed:** The next backup of a table that was restored from a backup taken after a loss was chosen unasked.

**Cause:** Losses are kept by table id, and a restored table has a new one.

**Fix:** The write that names the table records the time of the loss, apart from the losses of this cluster.

**Cost:** A field of cluster version 6. A restore before that version still forgets.

**Test:** `TestARestoredTableKeepsTheLossOfItsBackup`.
