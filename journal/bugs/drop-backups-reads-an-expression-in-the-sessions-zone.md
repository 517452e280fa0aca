# DROP BACKUPS read a time in the session's zone

**Found by:** a tester (a model).

**Showed:** At -08:00, `BEFORE UTC_TIMESTAMP() - INTERVAL 6 HOUR` removed backups that were seconds old.

**Cause:** Only a bare string was taken as UTC. An expression was read as an event's time is.

**Fix:** The expression is evaluated in UTC, with `NOW()`.

**Cost:** None.

**Test:** `TestDropBackupsReadsItsTimeInUTCInEveryZone`.
