# A cancelled export left a part that imported

**Found by:** a tester (a model), part "backup".

**Showed:** An upload arrived after the job had cleaned up, and an import of the folder succeeded with a third of the table.

**Cause:** Only the presence of a marker said that an export was unfinished.

**Fix:** `_SUCCESS` lists the export's files, and an import trusts nothing else.

**Cost:** A wildcard import of an export's files needs `_SUCCESS` beside them.

**Test:** `TestAnImportGoesByTheListOfAnExportsFiles`.
