# A repeated variable let any account exhaust a node

**Found by** a tester (a model), part "access".

**Showed** as 1 GiB on a node of 256 MiB, for a DELETE of 3 kB.

**Cause.** A condition copied the variable at each mention, and was measured only afterwards.

**Fix.** It is measured while it is spelt.

**Test.** `TestAConditionStopsCopyingVariablesAtItsLimit`.
