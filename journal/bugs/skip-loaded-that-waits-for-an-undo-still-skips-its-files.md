# skip-loaded-that-waits-for-an-undo-still-skips-its-files

- **Found by** a tester, which is a model, in its part "fence".
- **Showed:** An import with `skip_loaded` that waited behind an UNDO left the undone files out.
- **Cause:** It dropped them from its listing before the claim, and could only drop more afterwards.
- **Fix:** Under the claim it lists again if a load may have been undone or lost since its listing.
- **Cost:** A second listing in that case.
- **Test:** `TestAVerdictOnFilesOutlastsNoWait` in test/sources.
