# A test of unions counted a compaction's reads

**Found by** a run of CI.

**Showed** `TestAReadOfOneKeyOpensOnlyTheRunThatTheUnionNames` now and then saw one read, and wanted none.

**Cause.** A stack trace showed a compaction that Pebble had begun after the reopening.

**Fix.** The count leaves out compactions. It must still be zero.

**Test.** That one.
