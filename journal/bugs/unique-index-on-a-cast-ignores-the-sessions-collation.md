# A unique index on a CAST ignored the session's collation

**Found by:** a tester (a model), part "caveats".

**Showed:** It took 'LF1' and 'lf1' in a session that calls them equal.

**Cause:** The definition kept no collation, and was evaluated under the default one.

**Fix:** The stored expression gets a COLLATE clause wherever the connection's collation decides. A stored setting was the other choice, but a dump would have lost it, and nodes of 0.6.0 could not read it.

**Cost:** SHOW CREATE TABLE shows those clauses. Older definitions keep their meaning, since nothing says which session made them.

**Test:** `TestAGeneratedValueKeepsTheCollationOfItsDefinition`. `TestWhatAnExpressionReadsOfItsSessionIsKnown` tries every function.
