# A correction that gave way stopped all batches

**Found by:** a tester (a model) that reviewed the fixes to the queue.

**Showed:** Once an UNDO or a `replace_where` had given way to an index build, every batch of its tables waited for that build.

**Cause:** Its kept place could be passed only by loads that could have run beside it, and it runs alone.

**Fix:** Plain imports pass it. One still waits if a row meets the condition, if it is refused for a key or a file, or if it skips files ahead of an UNDO.

**Cost:** An import with `skip_loaded` that skips any file waits behind such an UNDO, whichever job loaded that file.

**Test:** `TestBatchesPassAReplacementThatGaveWay`, `TestOnlyBatchesThatItAffectsWaitBehindACorrectionThatGaveWay`.
