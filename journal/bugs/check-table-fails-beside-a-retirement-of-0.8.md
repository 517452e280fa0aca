# After the upgrade, CHECK TABLE failed on a table with a retirement

**Found by:** a tester (a model).

**Showed:** It gave 1105 "EOF" while the shards still stored a large DELETE of 0.8.0. `accept-loss` failed alike, and left the table out of service.

**Cause:** The check judges retired rows by their job's condition, which 0.8.0 did not keep.

**Fix:** Such a retirement is not judged again, as 0.8.0 did not. The rest of the check covers it as before.

**Cost:** None.

**Test:** `TestATableIsCheckedBesideARetirementThatKeptNoReason`.
