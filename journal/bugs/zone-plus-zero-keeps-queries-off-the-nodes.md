# The zone +00:00 kept queries off the nodes

**Found by:** a tester (a model), part "queries".

**Showed:** A window over a TIMESTAMP got 1038.

**Cause:** UTC is known by its address, and each other spelling had its own.

**Fix:** Every zone whose offset is always zero loads as UTC.

**Cost:** None.

**Test:** `TestEverySpellingOfUTCLetsTimestampsGoToTheNodes`.
