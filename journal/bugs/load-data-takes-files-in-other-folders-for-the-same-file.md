# load-data-takes-files-in-other-folders-for-the-same-file

- **Found by** a tester, which is a model, in its part "connectors".
- **Showed:** LOAD DATA skipped a file, or attached to a job, because of a namesake in another folder.
- **Cause:** It dropped the folders from the name, so that they would fill no column.
- **Fix:** It escapes them instead.
- **Cost:** `skip_loaded` refuses, and no longer skips, a file that LOAD DATA loaded from a folder under 0.6.0.
- **Test:** `TestAClientsFileIsKnownByItsPathAndItsBytes` in test/sources.
