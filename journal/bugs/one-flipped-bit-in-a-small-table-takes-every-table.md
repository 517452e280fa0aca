# One flipped bit in a small table took every table

**Found by** a tester (a model) of [the fix that pooled small files](small-imports-into-many-tables-make-a-file-for-every-few-rows.md), with the script of this name. No release had it.

**Showed.** With 30 small tables, one flipped bit kept a lone node from ever starting. Before that fix it cost at most one table.

**Cause.** All small tables of a shard shared a file. A start reads the head of every run, and confines damage to the indexes at a file's ends. It cannot tell which tables a damaged block hides.
The fix's author had seen that, and wrongly counted on a rebuild, which a lone node or three damaged ones never get.

**Fix.** A pool holds one table. The ids of its indexes lie between those at the file's ends, so a start tries each, and marks those that it cannot read.

**Cost.** A few files for each table on each shard, where there were a few for each shard.

**Test.** `TestDamageToAPoolHidesOnlyItsOwnTable` in internal/storage/shard.
