# The changelog said that skip_loaded refuses a night which it loads

**Found by** a tester, a model.

**Showed** After a copy of an emptied table, `skip_loaded` loaded the deleted night into the target.

**Cause** The copy stored no row, which proves that the target never had that night.

**Fix** The manual was wrong. To load the night neither doubles nor omits a row, and none was deleted from the target. Once the copy takes its source's name, the night is skipped.

**Cost** None.

**Test** `TestSkipLoadedLoadsADeletedNightOfWhichACopyBroughtNoRow`, which passed from the start.
