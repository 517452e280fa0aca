# An index on an expression missed rows outside UTC

**Found by:** a tester (a model), part "rewrites".

**Showed:** With an index on `DATE(raw)`, a session at +02:00 no longer found text with an offset.

**Cause:** An index was used if its expression was described alike, which says nothing of the session's zone or collation.

**Fix:** An index that reads text as a time serves only sessions in UTC. Any index serves only those that compare its parts under the same collations. Stored entries stay as they are.

**Cost:** Other sessions scan the table.

**Test:** `TestAnIndexOnAnExpressionGivesWhatAScanGives`. `TestWhatAnExpressionReadsOfItsSessionIsKnown` tries every function.
