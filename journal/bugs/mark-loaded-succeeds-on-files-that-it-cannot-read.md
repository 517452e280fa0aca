# mark-loaded-succeeds-on-files-that-it-cannot-read

- **Found by** a tester, which is a model.
- **Showed:** after a dump's restore, `mark_loaded` without the feed's dialect succeeded on gzipped files. Moved to another folder, they loaded a second time.
- **Cause:** `Inspect` swallowed the error and summed the stored bytes, while a load knows a file by its text and its rows.
- **Fix:** under `mark_loaded` that is an error, unless the file is plain and broken below its first line.
- **Cost:** a broken compressed file cannot be marked, and must be moved away.
- **Test:** `TestMarkLoadedRefusesAFileThatItCannotRead`.
