# A job's condition meant something else than the statement's

Scripts: job-condition-reads-times-in-utc, job-condition-ignores-connection-collation, job-condition-respells-variables, job-condition-spells-time-otherwise, delete-job-is-not-strict.

**Found by** a tester (a model), part "jobs".

**Showed.** A large DELETE, or replace_where, removed other rows than a small DELETE: times in UTC, text compared as bytes, variables as bare text, a TIME with six digits, and text that is no number as 0.

**Cause.** The text was bound in an empty session, and warnings were thrown away.

**Fix.** See [one evaluator](../one-evaluator.md).

**Cost.** Folder format 4. A job fails on a division by zero or on text that is no number, as MySQL's DELETE does.

**Test.** `TestAJobRemovesWhatATransactionWould`.
