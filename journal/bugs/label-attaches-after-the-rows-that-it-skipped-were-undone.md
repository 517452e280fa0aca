# label-attaches-after-the-rows-that-it-skipped-were-undone

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** A label reported success for a night that was gone.
- **Cause:** Its job had skipped the night for an earlier job's sake, and only its own undo counted.
- **Fix:** The label of a job that left anything out gives an error once an earlier load has been undone.
- **Cost:** That night needs another label.
- **Test:** `TestALabelDoesNotVouchForWhatWasLeftOutAndUndone` in test/sources.
