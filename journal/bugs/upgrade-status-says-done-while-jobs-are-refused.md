# `upgrade status` said that no upgrade was under way while jobs were refused

**Found by** a tester (a model), part "upgrade".

**Showed.** The node that ran `upgrade finish` from 0.7.0 crashed. Both status commands said that all was well, and every job got 1205.

**Cause.** The finish raises the version and then converts the tables. The status compared only versions.

**Fix.** The status reads the key that refuses the jobs. Both commands name the step that is left, and the cluster does not count as healthy.

**Cost.** One more read of the catalog for each status.

**Test.** `TestAnUpgradeIsUnderWayForAsLongAsItRefusesJobs` in test/upgrade.
