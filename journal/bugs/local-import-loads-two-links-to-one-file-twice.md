# `import --local` loaded two links to one file twice

**Found by:** a tester (a model), part "jobs and clients".

**Showed:** `night/*.csv` had `latest.csv`, a link to one of the others. A table with generated keys got each row twice. 0.6.0 has it too.

**Cause:** The command compared only names, and the cluster saw two uploads with the same bytes, which is allowed within one import.

**Fix:** The command refuses two names of one file before it sends any, and names both.

**Cost:** It refuses them even with `reload` or `on_duplicate`.

**Test:** `TestTwoLinksToOneLocalFileAreRefused`.
