# A DELETE that gave way removed the import that had waited for it

**Found by:** a tester (a model), part "fence".

**Showed:** An import waited for a running DELETE and succeeded. The DELETE then succeeded too, and had removed the import's rows.

**Cause:** The DELETE had given way to an index build, which took it off the table's sharers and to the back of the queue. The import took that for its end. Writers, queued loads and migrations passed it in the same way.

**Fix:** A load that gives way keeps its place and its hold on the rows that it removes. See [the design](../keeping-a-place.md).

**Cost:** Writes of those rows get 1213 until the build and the DELETE have ended. Behind an UNDO or a `replace_where` that has given way, every batch waits for the build. The fix needs cluster version 6.

**Test:** `TestADeleteThatGivesWayStaysAheadOfTheImportThatWaitsForIt`, `TestWhatTheGuardsOfTheOrderStop`.
