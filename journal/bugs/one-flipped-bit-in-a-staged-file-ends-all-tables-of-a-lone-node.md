# One flipped bit in a staged file ended all tables of a lone node

**Found by:** a tester (a model), part "caveats".

**Showed:** After an import whose staged file was damaged, every table of a lone node gave 1297 for good.

**Cause:** The link was logged although no replica could apply it, and a shard cannot pass an entry.

**Fix:** The leader first places the files, and refuses the link if no replica has a good copy. The load stays prepared, so only statements on its table fail. It is linked if the file is mended.

**Cost:** A lone node waits for the placing before it logs a link. The import still succeeds if the damage comes after its verification, and its job is never settled, so the catalog keeps its history from then on.

**Test:** `TestALoadWhoseOnlyFilesAreDamagedBeforeTheLinkStopsNoOtherTable`, which was an expected failure.
