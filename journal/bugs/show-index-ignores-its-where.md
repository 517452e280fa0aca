# SHOW INDEX ignored its WHERE

**Found by** a tester (a model), part "apps".

**Showed.** A migration asked `SHOW INDEX … WHERE Key_name = 'by_tracking'`, got the primary key's row, and skipped its unique index.

**Cause.** The parser keeps the condition, and the engine never reads it.

**Fix.** The engine lists the indexes, and the filter of SHOW IMPORT JOBS applies the condition. Names compare without case, as in MySQL.
The engine's other SHOW statements were read for the same mistake, and each builds its filter. It costs nothing.

**Test.** `TestShowIndexHeedsItsWhere`.
