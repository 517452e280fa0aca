# An undone file that a query put back loads twice

**Found by** a tester, which was a model, on real processes.

**Showed.** An import was undone, `INSERT … SELECT … AS OF` put its rows back, and the file loaded again beside them.

**Cause.** The rows of queries never count as an undone file's.

**Fix.** Open. Counting them would refuse each undone file after any query of its table. A query with AS OF needs origins of its own.

**Test.** `TestRepeatsThatTheGuardStillMisses`, expected to fail.
