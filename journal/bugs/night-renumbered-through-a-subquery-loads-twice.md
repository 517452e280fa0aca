# A night that was renumbered through a subquery loaded twice

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** After INSERT … SELECT with a scalar subquery or LATERAL on its own table, and a DELETE of the old rows, the file loaded again. So it did after a detour through another table, or under `on_duplicate`.

**Cause.** The planner looked only at the tables in FROM, and took a correlated aggregate for one total. Nothing recorded a detour. And every upsert was spared the check.

**Fix.** The planner follows each value of the result back to its table, and [the target notes those tables](../what-a-query-hands-on.md) (04933c38). Only an upsert of a changed file is spared.

**Cost.** An upsert of an unchanged file is refused if it adds a row, and a query has made rows from the table's own since.

**Test.** `TestOnlyAQueryThatHandsOnRowsOfItsTableBlocksADeletedNight`, `TestANightThatARebuildRenumberedIsNotLoadedAgain`.
