# The file of a LOAD DATA job is imported again

**Found by** a tester, a model, in the part review.

**Showed** IMPORT loaded it a second time, even under `skip_loaded`.

**Cause** The history knew only the bytes as LOAD DATA had respelled them.

**Fix** The client's bytes are summed as they arrive, and marked too. [Objects in a store](file-of-a-load-data-comes-again-from-s3.md) came later.

**Cost** Two hashes of each such file.

**Test** `TestTheFileOfALoadDataJobIsNotImportedAgain`.
