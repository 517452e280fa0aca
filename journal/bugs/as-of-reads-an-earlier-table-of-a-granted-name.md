# A grant on a name opened an earlier table of that name

**Found by:** a tester (a model), part "caveats".

**Showed:** AS OF read a table that had been renamed or dropped, with SELECT only on its namesake.

**Cause:** Only the statement's name was checked.

**Fix:** AS OF also needs SELECT on the table's present name or, if it was dropped or truncated, what UNDROP needs.

**Cost:** Some readers of the past need more grants.

**Test:** `TestAGrantOnANameOpensNoEarlierTableOfThatName`.
