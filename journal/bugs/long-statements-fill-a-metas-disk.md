# Long statements fill a meta's disk

**Found by** a tester (a model).

**Showed** About 2,200 batches with 60 KB of URLs each filled a disk of 3 GB.

**Cause.** Each took 650 KB of the database and as much of etcd's log, which is cut only after 10,000 entries. The quota was 8 GiB whatever the disk, and refused only a job's plan, after its record had been written several times. Its label kept all the URLs.

**Fix.** The quota is at most a third of the disk. From three quarters of it, or on a short disk, the write that would record a long statement refuses it. The log is cut by size. An ended job keeps 4 KiB of its source. Old versions alone no longer cost the past, which would free nothing.

**Cost.** On that disk, 70 such batches a second are refused for most of every two minutes. Each still takes 500 KB for that long.

**Test.** `TestAFullCatalogIsNamedAndRefusesLongStatements`, `TestTheLogIsCutByItsSize`, `TestAnEndedJobKeepsLittleOfALongListOfURLs`, `TestABurstOfWritesDoesNotCostThePast`.
