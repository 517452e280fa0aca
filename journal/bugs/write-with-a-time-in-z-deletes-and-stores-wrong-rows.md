# A write dropped the Z of a time

**Found by** a tester (a model), part "core".

**Showed** outside UTC as a DELETE that removed other rows, and as a CAST that stored another instant.

**Cause.** SQL's reader of times dropped a Z without MySQL's warning. That warning had been added and undone, since a CHECK with such a constant then stopped every write.

**Fix.** The warning is back wherever the Z matters, so such a write gets 1292, as in MySQL. Only a table's CHECKs and defaults go without it. Converting the time would change values that indexes hold.

**Cost.** Outside UTC, such writes must spell `+00:00`.

**Test.** `TestAWriteDoesNotDropTheZOfATime`.
