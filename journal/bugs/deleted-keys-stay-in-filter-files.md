# Deleted keys stayed in the files of union filters

**Found by** a tester (a model), with the script of this name.

**Showed.** Some e-mail addresses of deleted rows could be read in `store/filters` long after `erase_deleted_seconds`.

**Cause.** A filter named each run by its whole head, which has its first and last key and each column's least and greatest value. A filter is copied only once it has lost half its keys.

**Fix.** It names a run by its counts and a hash of those two keys. A filter of 0.8.0 still opens, and is copied without its keys in the first round of upkeep.
Deleting it would have been simpler, but a new filter cannot cover a run that has lost an entry, so imports would have been slower for up to 17 days.
0.8.0 takes a new filter to cover nothing, and makes its own.

**Cost.** One copy of each filter after the upgrade, at three bytes a key. A filter still keeps 38 bits of a deleted key's hash until it is absorbed.

**Tests.** `TestAUnionFilterQuotesNoKey`, `TestAnOlderUnionFilterLosesItsKeysAndStillCoversItsRuns`.
