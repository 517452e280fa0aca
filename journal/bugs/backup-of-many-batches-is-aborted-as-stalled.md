# The backup of many batches was aborted as stalled

**Found by:** a tester (a model), part "history".

**Showed:** A healthy backup of a table with thousands of imports was aborted while it read the loaded files.

**Cause:** Only every 4,096th entry counted as progress, and an entry can take three calls.

**Fix:** Each entry counts that no earlier attempt had reached.

**Cost:** None.

**Test:** `TestAttemptsThatGetNoFurtherAreNoProgress`, which now takes single steps.
