# A read of mysql.help_topic ended in an internal error

**Found by:** a tester (a model).

**Showed:** `mysqldump --all-databases` stopped there.

**Cause:** The engine gives one row with no values for an empty help table.

**Fix:** The reader of the engine's tables passes over it.

**Cost:** None.

**Test:** `TestTheHelpTablesAreEmpty`.
