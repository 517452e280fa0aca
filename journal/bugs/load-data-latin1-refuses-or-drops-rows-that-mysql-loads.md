# LOAD DATA's character sets were not MySQL's

**Found by** a tester (a model), part "connectors".

**Showed** as bad rows for five bytes of latin1, and other characters in cp866 and hebrew.

**Cause.** x/text's tables lack the C1 controls, and differ in three more places.

**Fix.** LOAD DATA corrects those tables. All ten were compared with the ones that MySQL 8.4 ships. They now differ only in eight letters of cp1256 that MySQL lacks.

**Cost.** None.

**Test.** `TestLoadDataHasMySQLsCharacterSets`.
