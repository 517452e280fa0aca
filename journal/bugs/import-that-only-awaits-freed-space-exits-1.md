# An import that only awaited freed space exited 1

**Found by:** a tester (a model), part "operator".

**Showed:** The same command succeeded minutes later.

**Cause:** A lack of room counted as final, though the cluster then frees old versions by itself.

**Fix:** It exits 75.

**Cost:** A scheduler also retries on a disk that stays full.

**Test:** `TestALackOfRoomIsWorthAnotherTry`.
