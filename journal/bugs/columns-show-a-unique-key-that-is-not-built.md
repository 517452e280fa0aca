# SHOW COLUMNS showed a unique key that was not built

**Found by** a tester (a model), part "apps".

**Showed.** During a build, even one that failed, SHOW COLUMNS and `information_schema.COLUMNS` said UNI.

**Cause and fix.** `describe` went through write-only indexes too. It passes over them, at no cost.

**Test.** `TestDropIndexWaitsForTheBuildOfThatIndex` asks during the build.
