# TRUE was 1 on the nodes

**Found by:** a tester (a model), part "queries".

**Showed:** `attrs->'$.billed' = TRUE` matched nothing, and a DELETE with `<> TRUE` removed 60,000 protected rows.

**Cause:** A constant travels as a stored value, and nothing stores a truth value but as an integer.

**Fix:** It travels as `1 IS TRUE`, which nodes of 0.6.0 also read rightly. A comparison with MySQL also showed the reverse: the truth value of a user variable or a scalar subquery must be a number, and now is.

**Cost:** None.

**Test:** `TestTrueIsAJSONBooleanOnTheNodes`.
