# skip-loaded-omits-files-that-a-filtered-copy-never-brought

- **Found by** a tester, which is a model, in its part "caveats".
- **Showed:** `skip_loaded` skipped files of which a copy with a WHERE had brought no row.
- **Cause:** The copy inherited its source's files as loaded whole.
- **Fix:** It inherits them under a filter that equals no other.
- **Cost:** Such files need `mark_loaded` once to be skipped.
- **Test:** `TestSkipLoadedDoesNotTrustAFilteredCopy` in test/sources.
