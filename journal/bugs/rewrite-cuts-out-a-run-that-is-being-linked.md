# A rewrite cut out a run that was being linked

**Found by** a tester (a model), part "history", from a lead in the code.

**Showed.** An import with `on_duplicate` succeeded, and one shard's rows or index entries were gone, with nothing logged. It took a job that
outlasted the retention, a merge and a second rewrite meanwhile, and slow syncs.

**Cause.** A rewrite removes neighbouring runs with one range of keys. A kept draft has its draft's version, so its run can lie between two older
ones. A link ingested its files first and listed them only at its commit, and a range made or cut out in between covered them.

**Fix.** A link holds the shard's `erasing` lock from its ingest to its commit, as every other change to the runs does.

**Cost.** A link may wait for one step of a rewrite.

**Test.** `TestARewriteSparesARunThatIsBeingLinked`.
