# Widening an unsigned column broke a CHECK on its JSON

**Found by** a tester (a model), part "rewrites".

**Showed** as stored rows that broke a CHECK on `JSON_TYPE(CAST(n AS JSON))`.

**Cause.** All integers counted as one type when deciding whether to prove a CHECK again.

**Fix.** The sign of one that goes into JSON counts.

**Cost.** Such a change rewrites the table.

**Test.** `TestACheckThatSeesASignIsProvedAgain`.
