# A write is refused for the imports of dropped tables (open)

**Found by** a tester (a model), on real processes.

**Shows.** A slow write that a TRUNCATE passes gets 1213, although nothing was imported into its table. It takes over 32 other tables that are loaded and dropped meanwhile.

**Cause.** The catalog remembers the last tickets of 32 vacated names, and one highest for all the others. Since `3192f808` a truncated or new table takes that on.

**Not fixed.** The forgotten tickets could be kept by a hash of the name, which would make it rarer. That was not tried.

**Test.** `TestAWriteThatATruncatePassesIgnoresTheImportsOfOtherTables`, which is expected to fail.
