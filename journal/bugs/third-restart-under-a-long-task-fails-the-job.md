# third-restart-under-a-long-task-fails-the-job

- **Found by** a tester, which is a model, in its part "scale".
- **Showed:** Three restarts, 25 s apart, failed an import of one gzip file.
- **Cause:** A unit's failures were never forgotten, so three of them passed for an outage of 40 s.
- **Fix:** The count begins again after an attempt that had been at work, up to ten times, and ends nothing while another attempt lasts. Lost nodes no longer use up the three tries for a unit's own faults.
- **Cost:** A task that kills its node can kill about ten more before the job fails.
- **Test:** `TestLongUnitOutlivesRestartsInTurn` and the three after it, in schedule.
