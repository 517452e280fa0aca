# A view from a dump gave other rows

**Found by:** a tester (a model).

**Showed:** After ADD COLUMN, the restored view bound a name to the new column. One with a common table of its table's name read the original database. A CR LF in a string became LF.

**Cause:** SHOW CREATE VIEW gave the user's text, which does not say which columns the tables had. Any common table of a source's name kept the database in that text. The mysql client drops a raw CR.

**Fix:** A table whose new column could take over a name is shown as a derived table of the old columns that it still has, and the query without its index hints. A second tester (a model) found that the first version listed dropped columns and kept the hints. The database stays only where a common table would hide the table without it. A CR is escaped. Qualifying every column as the view is made, as MySQL does, was dropped: the parser gives no places for names.

**Cost:** Such a restored view has a derived table, which can be slower.

**Test:** `TestADumpedViewGivesTheSameRowsInAnotherDatabase`.
