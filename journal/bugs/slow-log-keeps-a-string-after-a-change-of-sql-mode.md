# The slow log kept a string after a change of sql_mode

**Found by:** a tester (a model), part "access".

**Showed:** A slow `SET sql_mode = 'ANSI_QUOTES', @p = "secret"` was logged with its string.

**Cause:** The line was masked under the session's mode at the statement's end, in which that is a name.

**Fix:** It is masked under the mode in which it was parsed or prepared.

**Cost:** None.

**Test:** `TestLogsSayWhoDidWhatAndHoldNoSecrets`.
