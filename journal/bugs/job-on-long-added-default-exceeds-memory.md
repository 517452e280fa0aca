# A job on a long added default exceeds the memory

**Found by** a tester (a model), part "jobs". Script: `job-on-long-added-default-exceeds-memory`.

**Showed.** A `replace_where` on a column with a default of 300 KB took twice the memory.

**Cause.** Batches were cut by their size in the store or the file, which lacks the default that each row then gets a copy of.

**Fix.** Stored rows are completed in parts of 256 KiB. A batch from a file or from another table has as many rows as 64 KiB of defaults allow.
A random default was measured by one draw, so one whose length varies widely still made a batch larger. It is now drawn once for each row of a batch, and the longest counts.

**Cost.** Imports into a table with over 512 bytes of text defaults use shorter batches, even if the files have those columns.

**Test.** `TestJobsOnLongDefaultsStayWithinTheMemory` (1,504 MiB before), and `TestADefaultThatIsSeldomLongCountsAsLong`.
