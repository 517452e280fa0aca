# An empty row among VALUES was stored as defaults

**Found by:** a tester (a model), part "caveats".

**Showed:** `VALUES (1, 2), ()` stored two rows, where MySQL gives 1136.

**Cause:** The engine fills each empty row before it compares lengths.

**Fix:** The statement's tree is checked first.

**Cost:** None.

**Test:** `TestAnEmptyRowIsRefusedAmongOthers`.
