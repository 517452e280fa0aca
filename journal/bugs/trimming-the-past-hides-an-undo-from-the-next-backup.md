# Trimming the past hid an undo from the next backup

**Found by:** a tester (a model), by reading.

**Showed:** Only in a scripted test. An incremental backup would have kept an undone file as loaded.

**Cause:** The elected meta listed the expired entries, and deleted them later. The one that says a table's history has changed may be written again between the two.

**Fix:** `ForgetPast` leaves that entry if it has.

**Cost:** None.

**Test:** `TestWhatTheGuardsOfBackupsStop`.
