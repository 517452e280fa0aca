# backup, restore, export and undo did not outlast their node

**Found by:** a tester (a model), part "operator".

**Showed:** They exited 75 for a job that succeeded, and a repeat failed or ran it twice.

**Cause:** These jobs had nothing by which a repeat could attach, so the statement was sent once.

**Fix:** The command names its statement with the option `request`. The write that records the job leaves a receipt under that name, and a repeat gets that job.

**Cost:** Until an upgrade is finished, the statement is still sent once.

**Test:** `TestAJobsCommandOutlastsItsNodeAndRunsTheJobOnce`.
