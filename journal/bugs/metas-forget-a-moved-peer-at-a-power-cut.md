# Metas with half-updated flags forget a moved peer (open)

**Found by:** a tester (a model), part "operator".

**Showed:** A meta moved twice, and the others' `--peers` were changed after the first move only, with no restart. After a power cut the catalog stayed down. Nothing was lost. 0.6.0 has it too.

**Cause:** `loadRoster` takes flags that differ from those of the last start for the operator's wish, and drops the later roster.

**Not fixed.** Two ways were weighed, and neither was tried. Ignoring flags that match an earlier roster would ignore a real move back. Letting a waiting meta tell the others its roster would undo a change of addresses while one of them still has the old flags.

**Test:** `TestFlagsThatFollowedOnlyTheFirstOfTwoMovesDoNotUndoTheSecond`, which is expected to fail.
