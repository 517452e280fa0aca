# DROP TABLE did not remove a damaged first block

**Found by** a tester (a model), with the script of this name.

**Showed.** With no good copy, the damaged file stayed after DROP TABLE. Its shard collected nothing more of any table, and could not be copied.

**Cause.** The collector finds indexes by seeking each one's first key. That read failed, and with it every round.

**Fix.** It seeks the rest from the end, and goes on with what it has found. The first try reused the iterator: its unit test passed and the script did not, since Pebble keeps the error once a second file is involved.

An index that lies wholly in damaged blocks was still not found. Beside damage, the collector now also lists the indexes at the ends of the shard's files, and the tables that transactions have written there.
A table's plain entries are cut out in one piece, and a cut that meets damage holds up no other. So a damaged file or block that holds only a dropped table goes with it.

**Open:** a block that several tables or shards share stays, even once all of them are dropped. Pebble cannot cut beside a block that it cannot read, and nothing says which live tables had rows in it.
Replacing the file needs a copy of all that is readable, with its sequence numbers, which Pebble offers no way to ingest. Serving a forged, empty block was rejected for the same doubt about live tables.

**Cost.** None without damage.

**Tests.** `TestAnIndexWhoseFirstBlockIsDamagedCanBeDropped` and `TestATableThatLiesInOneDamagedBlockCanBeDropped` in internal/storage/shard. `TestATableThatSharesADamagedBlockWithOthersCanBeDropped` is expected to fail.
