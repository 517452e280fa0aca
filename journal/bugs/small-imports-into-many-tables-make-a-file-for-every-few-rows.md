# Small imports into many tables made a file for every few rows

**Found by** a tester (a model), part storage, with the script of this name.

**Showed.** 400 imports of 300 rows into 100 tables left each node with 130,000 files, and took a node of 256 MiB to 420.

**Cause.** A flush ended its file at every index of every shard, however little that left in it. Those files did not overlap, so Pebble never compacted them, and each takes some KiB of memory.
Loads that are ingested, and merges, also leave a file for each index.

**Fix.** On a node with over 512 indexes, counted on each shard, the small ones of each table form a *pool*, within which files do not end. A pool with over four small files is compacted.
The script ends with about 27,000 files and 271 MiB, after all 700 imports.

Ending files only at shards was rejected, since a few batches would then have whole nights rewritten. A flush cannot ask the shard for its runs, as a writer may hold that lock while it waits for the flush.
So pools are planned every few seconds. They are also kept in `store/pools`, because a start flushes the log before it knows any run.

**Cost.** On such a node, a small index is rewritten along with its neighbours, and the first large load of an index may be rewritten once.
Damage to a pooled file can reach all small indexes of its table on that replica. Each table still has a few files on each shard, since [pools of several tables](one-flipped-bit-in-a-small-table-takes-every-table.md) were unsafe. Each run still takes a few hundred bytes of memory until it is merged.

**Test.** `TestBatchesIntoManySmallIndexesMakeFewFiles` and `TestIngestedFilesOfSmallIndexesAreJoinedAroundALargeOne` in internal/storage/shard.
