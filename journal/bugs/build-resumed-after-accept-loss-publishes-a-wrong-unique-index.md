# A build that went on after an accepted loss published duplicates

**Found by:** a tester (a model), part "core".

**Showed:** `accept-loss` ended a long build and left it an heir. The repeated CREATE UNIQUE INDEX then succeeded over 12 duplicates.

**Cause:** The heir's slices described rows from before the loss. The build's last check compared only the numbers of rows and entries, which lost updates leave equal.

**Fix:** A loss or a decided dispute fails builds and dormant heirs, and leaves no heir. The last check derives every entry from the rows at one snapshot, and compares digests, as CHECK TABLE does.

**Cost:** A build reads the indexed columns and the new entries once more.

**Test:** `TestNoProgressOfABuildOutlivesALoss`, `TestABuildsLastCheckReadsWhatTheEntriesSay`.
