# One slow download failed the imports of other tables

**Found by** a tester (a model), in an earlier fix that was never released.

**Showed.** While one batch of 8 MB downloaded for 75 s, sound imports of another table read nothing, and were aborted with 1297 after a minute.

**Cause.** A job waited without limit for the node's memory for batches, which all tables share, and which a job holds while it downloads.

**Fix.** A job waits only while its node has jobs in line for the same table's ticks, since those will free memory. Otherwise it stages its own rows after 4 s.

**Cost.** Such a job is 4 to 8 s late, and costs the shards a load of its own.

**Test.** `TestASlowDownloadKeepsNoJobOfAnotherTableFromItsMemory` in test/virtual.
