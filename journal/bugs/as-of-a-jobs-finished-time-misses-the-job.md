# AS OF a job's `finished` misses the job

**Found by** two testers (models).

**Showed** AS OF the time in an import's `finished` had none of its rows, with no error.

**Cause.** The time was taken before the write that publishes the job, and that write gets its moment afterwards.

**Fix.** That write leaves an entry in the log of the past. A statement that shows the job asks the elected meta for the first time that sees the entry. Dating the write back was rejected: it would show commits before they began. The fix needs cluster version 6.

**Cost.** One small key for each job while the past is kept, and one call for each reply that shows a success. `finished` is NULL if the metas cannot be reached, and moves back by some milliseconds once its time is no longer kept.

**Test.** `TestThePastAtAJobsEndHasThatJobAndNoLaterOne`. A tester (a model) found that the first fix missed CREATE TABLE … SELECT: `TestThePastAtItsJobsEndHasATableFromAQuery`.
