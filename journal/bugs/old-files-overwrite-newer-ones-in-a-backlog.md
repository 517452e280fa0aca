# A pipeline applied old files after newer ones

**Found by** a tester (a model), part "features".

**Showed.** A new `'replace'` pipeline on 10,000 files left 1,253 of 5,000 rows stale. `'skip'`, `'update'` and the files that gather during a pause had the same race.

**Cause.** A file's place was the moment at which some listing met it, unless that was the first sweep. The looks ran ahead of the sweep.

**Fix.** All that the polls find until each has caught up is one round, in which files count by time and name. Under `on_duplicate` none is sent before its round has ended. A waiting file that is written again goes last.

**Cost.** Such a pipeline sends nothing while any of its patterns cannot be listed.

**Tests.** `TestTheQuickerListingDoesNotDecideTheOrder`, `TestFilesThatWaitWhenOrderBeginsToMatterJoinTheLine`.
