# copy-that-is-taken-over-after-its-draft-loads-a-night-twice

- **Found by** a tester, which is a model, in its part "flaky".
- **Showed:** A copy under `on_duplicate` doubled a night if its coordinator died after the draft.
- **Cause:** The files that both tables held were known only in that coordinator's memory.
- **Fix:** They are saved in the plan. A draft without them is made again.
- **Cost:** A field in plans, from cluster version 6.
- **Test:** `TestAVerdictOnFilesOutlastsNoWait` in test/sources.
