# A file loaded twice once a reload of it was undone

**Found by** a tester (a model), part "jobs".

**Showed.** Load a file, load it again with `reload`, delete the second copy, and import it plainly: every row was there twice.

**Cause.** Only the last job of each file, and of each listing, was known. The file was forgotten when that job's rows were gone.

**Fix.** A file has all of its jobs, and is taken again only when the rows of each are gone. A reload's record names the job that it
displaces in the catalog, which also covers jobs that have no record. A listing that matches as a whole no longer hides other jobs of its files.

**Cost.** One more read of the catalog for each import, and one optional field in the record.

**Test.** `TestUndoingAReloadLeavesTheFirstLoadRemembered`.
