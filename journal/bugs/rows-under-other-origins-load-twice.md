# rows-under-other-origins-load-twice

- **Found by** testers, which are models, in five ways.
- **Showed:** a night loaded twice after INSERT … SELECT had renumbered it. So did a correction after a renumbering, if it came from staging or had met a batch with a later id, and a file whose job had the id of its first load after all folders were put back. A small correction of restored rows could wait 40 s.
- **Cause:** the rows of queries counted only where keys are generated. Equal origins passed for proof that first keys would tell. Job ids stood for time, so a batch waited for an id above that of any row it met, even another cluster's.
- **Fix:** a query that reads its own table has origins of its own, which count against that table's files. Equal origins excuse neither an import nor a copied correction. A correction records the last job whose rows it may have met, and no batch waits for an id.
- **Cost:** a correction that is a job reads the catalog once more. A copy reads the records of 4,096 more job ids.
- **Test:** `TestRowsThatAQueryCopiedWithinTheirTableCountAgainstTheirFile`, `TestAStagedCorrectionIsNotCopiedTwiceAfterARenumbering`, `TestACorrectionCountsTheRowsOfALaterJobThatItMet`, `TestOriginsRiseAndKeepTheirKindsAndClustersApart`. The folders that are put back have no test of their own.
