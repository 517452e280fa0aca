# A test counts a file that a compaction has replaced

**Found by** CI, once on a crowded machine.

**Showed** `TestSmallDeadPartsGoIfTheyAreMuchOfTheStore` failed with "file does not exist".

**Cause.** Its helper listed the store's files and then asked their sizes, while Pebble compacted.

**Fix.** The helper lists again if a file has gone. The bound is the same.

**Test.** That test.
