# An INSERT of the missing rows got 1062 as a job

- **Found by:** a tester (a model), part "rewrites".
- **Showed:** `INSERT … WHERE id NOT IN (SELECT id FROM the target)` failed when a writer added one of its keys.
- **Cause:** The job took a key that was written since the statement's snapshot for a duplicate, where a transaction has a conflict.
- **Fix:** After a duplicate, the node checks whether the statement's reads of its target have changed, and one of its new keys too. It then runs the statement again.
- **Cost:** Such a failure reads the file of changes once more.
- **Test:** `TestAJobFromAQueryRunsAgainOnlyForADuplicateThatIsNew` in test/corrections/rivals_test.go.
