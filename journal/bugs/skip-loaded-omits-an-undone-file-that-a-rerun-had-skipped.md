# skip-loaded-omits-an-undone-file-that-a-rerun-had-skipped

- **Found by** a tester, which is a model, in its part "caveats".
- **Showed:** After an UNDO, `skip_loaded` skipped a file that a rerun under `on_duplicate = 'skip'` had read.
- **Cause:** The rerun's mark counted as a load, though it had stored no row.
- **Fix:** The mark of a job that may have relied on an undone load is in doubt, so the file is refused and not skipped. That holds whichever file the undone job had read, and in copies and backups.
- **Cost:** After an undo, each later file that skipped a row or was only marked needs `reload`, or an import without `skip_loaded`.
- **Test:** `TestSkipLoadedDoesNotTrustARerunOfAnUndoneImport` and `TestSkipLoadedDoesNotTrustALoadThatReliedOnAnUndoneOne` in test/sources.
