# block-damaged-on-every-replica-stops-its-shard

- **Found by** a model that read the manual's caveats, as part of known bug 32. A tester, also a model, suspected the collection.
- **Showed:** One INSERT into a block that all three replicas had damaged stopped the shard for every table, and DROP TABLE lay behind it in the log.
- **Cause:** Only [a lone replica](dropping-a-damaged-table-leaves-its-shard-stopped.md) read a write's blocks before logging it. And a lock that came after a collection's rehearsal put its drop off, so that it read the dead index after all.
- **Fix:** Every leader rehearses, [even a new one](write-that-reaches-an-heir-is-logged-unrehearsed.md). One that meets damage hands over, and the write fails if no replica can take it. A collection reads nothing of a dead index, whether or not it drops it.
- **Cost:** The leader reads the keys of each write, and the pages of each collection, twice. Damage that arises between the two reads, on all replicas, still stops the shard.
- **Test:** `TestWriteThatMeetsDamageOnEveryReplicaStopsNoShard` in test/replication; `TestCollectionReadsNothingOfADeadIndexWhoseDropMustWait` in shard.

## Why the rest is open

The likeliest case is a lone node that replays an entry after a crash, and meets damage that its cache had hidden. `TestAWriteThatMeetsADamagedBlockDoesNotStopItsShard` is expected to fail. Three designs were weighed, and none was built.

| Design | Why not |
|---|---|
| Refuse the write as it is applied | Its first run may have passed, and the transaction have committed. |
| Take its locks without looking, and answer with an error | A lock that other replicas lack refuses later writes and loads that they accept, and holds the safe point back. |
| Log the rehearsal's findings with the write | They hold only if nothing has changed those keys between the rehearsal and the entry, which a replica cannot tell without the block. Every write would pay for it. |
