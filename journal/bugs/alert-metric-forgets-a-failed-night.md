# The alert's metric forgot a failed night

**Found by** a tester (a model), part "operator".

**Showed.** After 1,000 jobs on other tables, a table's `job_last_ended_timestamp_seconds` series were gone, so no alert could fire.

**Cause.** The metric comes from the job history, which kept the cluster's last 1,000.

**Fix.** The history also keeps each existing table's latest job of each kind and outcome.

**Cost.** A few records for each table, and a second pass over the history at each trim.

**Test.** `TestATablesLatestJobOfEachOutcomeIsNeverSurplus`.
