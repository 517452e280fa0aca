# A purge waited past the erasure deadline

**Found by:** a tester (a model), part "storage".

**Showed:** A deleted row stayed in the files for as long as ever larger DELETE jobs followed.

**Cause:** A few deletions waited for more that would soon be due, with no limit of time.

**Fix:** That wait has the limit of the other, a seventh of `erase_deleted_seconds` since the last purge.

**Cost:** The first purge after a restart never waits.

**Test:** `TestAFewDeletionsWaitForMoreOnlyForATime`.
