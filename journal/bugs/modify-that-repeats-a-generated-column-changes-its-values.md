# A MODIFY that repeated a generated column changed its values

**Found by** a tester (a model), by reading a fix.

**Showed** as other values in a column whose comment alone was changed, from a connection with a `_ci` collation.

**Cause.** Every expression in a statement took the connection's collation. Those of 0.6.0 never had.

**Fix.** An expression that restates the stored one keeps its meaning.

**Cost.** To change the collation, write COLLATE.

**Test.** `TestAModifyThatRepeatsAGeneratedColumnKeepsItsValues`.
