# skip-loaded-omits-a-file-whose-rows-another-jobs-undo-removed

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** `skip_loaded` skipped a file whose rows had gone with the undo of an overlapping one.
- **Cause:** Only an undone load of the very same file raised a doubt.
- **Fix:** Any earlier one does.
- **Cost:** A record for each undo, from cluster version 6.
- **Test:** `TestSkipLoadedDoesNotTrustALoadThatReliedOnAnUndoneOne` in test/sources.
