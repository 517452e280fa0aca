# A swap passed a correction that waited for a batch

**Found by** a tester (a model), in an earlier fix that was never released.

**Showed.** A later RENAME went first, so a `replace_where` succeeded in the table that had taken the name.

**Cause.** The correction waited for batches before its claim, and until that its ticket said that it was listing files. Migrations pass those.

**Fix.** A correction that finds that it must wait first ends that stage.

**Cost.** One write to the catalog, only when it waits.

**Test.** `TestALaterSwapWaitsForACorrectionThatWaitsForABatch` in test/virtual.
