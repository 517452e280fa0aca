# An import was published with damaged files

**Found by:** a tester (a model), part "caveats".

**Showed:** An import succeeded though every copy of a file had been damaged since its check. Its table could not be read, and its job never settled, even after DROP TABLE.

**Cause:** Nothing read the files between their staging and their link, which can be hours apart. A published load that cannot be linked held its table's safe point, and so outlived the table.

**Fix:** Just before the publish, and after any wait for partners, a replica of each shard hashes its files and replaces the damaged. With no good copy the job fails. Damage after that is like any other to a table. Such a load is given up once its dropped table can no longer be brought back.

**Cost:** One more read of a load's files, on one replica. Inline batches skip it. Both parts wait for cluster version 6.

**Test:** The three in test/replication/lastcheck_test.go.
