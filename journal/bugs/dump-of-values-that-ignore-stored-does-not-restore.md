# A dump of values that IGNORE stored did not restore

**Found by** a tester (a model), part "operator".

**Showed.** INSERT IGNORE stores `''` in an ENUM and zero dates. The dump exited 0, and its restore stopped at that row.

**Cause.** Strict mode is always on, so no plain INSERT could store those values. MySQL's dumps rely on their `sql_mode` for it.

**Fix.** Under a mode with neither `STRICT_…` nor `NO_ZERO_DATE`, a statement takes exactly those two spellings. Every other bad value is still refused. It costs nothing.

**Test.** `TestADumpsModeTakesBackWhatIgnoreStored`.
