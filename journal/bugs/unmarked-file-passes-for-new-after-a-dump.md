# An unmarked file passes for new after a dump

**Found by** a tester, which was a model, on real processes.

**Showed.** A table was restored from a dump, and its files were marked but for one, which was touched later. That one loads again.

**Cause.** A dump has no record of files.

**Fix.** None is possible. The dump, the marks, and the file's bytes and time are the same as if the rows had been inserted by hand and the file were new.

**Test.** `TestRepeatsThatTheGuardStillMisses`, expected to fail.
