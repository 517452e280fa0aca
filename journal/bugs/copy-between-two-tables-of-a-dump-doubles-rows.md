# A copy between two tables of one dump doubled their rows

**Found by** a tester, which was a model, on real processes.

**Showed.** A staging table and its target with no key were restored from a dump, and the copy that had filled the target ran again.

**Cause.** A dump has no origins, so both tables' rows passed for those of unrelated INSERTs.

**Fix.** The rows of a dump get an origin that follows from their table. If two tables were created within a day of each other, a copy of such rows beside such rows needs a key or `reload` (858d3dc2).
Without that day, a staging table that each night's dump creates would be refused for good.

**Cost.** A dump that an earlier release has restored has no such origins.

**Test.** `TestTwoTablesOfOneDumpMayHaveTheSameRows`.
