# Two kinds of constant meant something else on the nodes

**Found by:** a tester (a model), part "queries".

**Showed:** STRCMP with a binary variable compared as text there. A date divided by a text parameter was a DECIMAL there, and a DOUBLE on the client's node.

**Cause:** A variable's bytes outrank a column's collation, and a literal's do not. Operators travelled by name, with no check of what the nodes make of them.

**Fix:** Both are checked, and an expression that fails the check stays on the client's node.

**Cost:** That quotient is now always a DOUBLE, where MySQL has a DECIMAL.

**Test:** `TestAConstantMeansTheSameOnTheNodes`.
