# LOAD DATA stored a byte order mark from before its prefix

**Found by** a tester (a model), part "core", from a lead of "connectors".

**Showed** as U+FEFF in the first value under `LINES STARTING BY`.

**Cause.** The mark was copied before the prefix was looked for.

**Fix.** With a prefix, it is passed over like all else before that.

**Cost.** None.

**Test.** `TestFieldsAreThoseThatMySQLReads`.
