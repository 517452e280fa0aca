# A restored table forgets a renumbering under on_duplicate

**Found by** a tester, a model.

**Showed** An UPDATE gave one night's keys to another. After a restore, the first night loaded again with `on_duplicate = 'replace'`, so it was there twice and the other was gone. A copy that took the table's name did the same.

**Cause** A job that only replaces rows passes unless a note says that keys have moved, and notes stay behind in their table.

**Fix** Each mark that such a note covers carries a flag into a backup or a copy. A note in the new table would have covered the later nights too.
A copy does not flag the nights of which its source has been emptied. At first it did, and a tester, a model, found their repairs refused.

**Cost** One flag, from cluster version 6 on. Earlier backups lack it. A night that was in a source when any of its keys changed needs `reload` or `replace_where` for a repair in the copy.

**Test** `TestARenumberedNightReplacesNoOtherAfterARestoreOrASwap` and `TestARenumberingInAStagingTableStopsNoRepairOfAnEarlierNight`.
