# A copy into itself doubles a later import's rows

**Found by:** a tester, a model, on 0.8.0.

**How it showed:** A night was copied over itself with `replace_where` and new ids, while a later batch added to it. The batch's rows were stored twice.

**Cause:** The removal spared the later rows, and the source had them.

**Fix:** The source leaves out the rows that the removal spares.

**Wrong guess:** to hide all later rows. A copy from one night to another would then miss a row that a later import had only corrected.

**Cost:** Such a copy reads its condition's columns twice.

**Test:** `TestACopyIntoItselfLeavesALaterImportsRowsAlone`.
