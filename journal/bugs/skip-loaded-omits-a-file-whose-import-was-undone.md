# skip-loaded-omits-a-file-whose-import-was-undone

- **Found by** a tester, which is a model, in its part "fence".
- **Showed:** After an UNDO, `skip_loaded` went on skipping the undone file.
- **Cause:** A second job had marked the file, waited for the first and then left the file out, but kept its mark.
- **Fix:** A job withdraws the marks of the files that leave its plan.
- **Cost:** None.
- **Test:** `TestAVerdictOnFilesOutlastsNoWait` in test/sources.
