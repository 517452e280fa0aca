# Denied prepared statements were not audited

**Found by:** a tester (a model), part "access".

**Showed:** A denial left no line if it came at PREPARE, at a login or from the `mysql` command's USE.

**Cause:** Only statements that got to run were logged.

**Fix:** Preparing a statement and choosing a database log their denials.

**Cost:** None.

**Test:** `TestDenialsAreAuditedHoweverTheyArrive`.
