# A unique index that was being built at the upgrade succeeded over a duplicate

**Found by** a tester (a model), part "operator".

**Showed** when 0.4's writer had [hidden a duplicate](unique-index-is-built-over-a-duplicate.md) from a running build. After the upgrade
CHECK TABLE said OK, since the index was unfinished, and then the build succeeded.

**Cause.** The build went on at its old version, and trusted the entries that the old release's writers had made since.

**Fix.** An index build records its release's rules, as imports do. One that an earlier release took, and that holds its table, begins
again at a new version, whose scan sees every row. The shard then meets entries that are older than the build. It leaves them out of the
replay, and they don't free a key from the staged entry's guard. No other build has such entries, so old logs replay alike.
A line in the changelog, as the tester proposed, would have left the wrong index to be found by hand.

**Cost.** A build that spans the upgrade reads its table twice.

**Tests.** `TestIndexBuildOfAnEarlierReleaseReadsTheTableAgain` and `TestBuildThatBeganAgainSupersedesEarlierEntries`.
