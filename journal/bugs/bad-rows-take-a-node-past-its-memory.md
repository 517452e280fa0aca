# Bad rows take a node past its memory

**Found by** a tester (a model), part "files". Script: `bad-rows-take-a-node-past-its-memory`.

**Showed.** A file of bad rows with `max_bad_rows = 100000` takes several times the memory.

**Cause.** Each task may gather that many, outside every budget.

**Open.** No fix has been tried yet.

**Test.** `TestKnownWaysPastTheMemory`, expected to fail.
