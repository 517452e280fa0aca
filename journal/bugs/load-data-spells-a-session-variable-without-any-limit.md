# LOAD DATA spelt a variable with no limit

**Found by** a tester (a model), part "access".

**Showed** as over 1 GiB on a node of 256 MiB, for 300 mentions of 1 MB in SET.

**Cause.** The limit of 64 KiB measured only the statement's own text.

**Fix.** The values that are spelt in count against such a limit too.

**Test.** `TestShortStatementsThatMakeManyLongValues`.
