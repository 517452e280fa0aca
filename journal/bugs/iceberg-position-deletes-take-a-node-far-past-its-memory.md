# Position deletes took a node far past its memory

**Found by** a tester (a model), part "connectors".

**Showed** with 12,000 data files and 100 files of deletes in one partition, which were refused only after 633 MiB.

**Cause.** Each data file got a copy of each file of deletes, and they were counted afterwards.

**Fix.** They are counted as they are copied.

**Test.** `TestIcebergDeletesAreCountedAsTheyAreCopied`.
