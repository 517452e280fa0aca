# repeated-import-of-refused-bytes-attaches

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** An import that was refused for its bytes succeeded when it was repeated, and loaded nothing.
- **Cause:** It had used up the sent file, and a statement with no file only asks for the job.
- **Fix:** The connection keeps the files of a labelled import that made no job.
- **Cost:** None.
- **Test:** `TestAClientsFileIsKnownByItsPathAndItsBytes` in test/sources.
