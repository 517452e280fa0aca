# A batch succeeded with a later edition of its file

**Found by** a tester (a model).

**Showed.** An object was overwritten while its import was reading it. The import succeeded with the new rows, and the new edition's own import was refused.

**Cause.** A batch that could not be read became a job, which listed the files again.

**Fix.** The batch puts the files that it has listed into its job's `Spec`.

**Cost.** That record has up to 500 files.

**Test.** `TestABatchThatBecomesAJobKeepsItsListing` in test/virtual.
