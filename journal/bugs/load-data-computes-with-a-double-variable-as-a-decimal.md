# LOAD DATA's SET lost the type of a session's variable

**Found by** a tester (a model), part "connectors".

**Showed** as 0.333333333 for `1 / @rate`. A text also lost its collation, and bytes became text.

**Cause.** The value was pasted into the expression as a constant.

**Fix.** The job keeps the variables with their types, as a DELETE's condition does. Until an upgrade is finished, only a DOUBLE's type is kept.

**Cost.** None.

**Test.** `TestLoadDataComputesWithAVariableAsInsertDoes`.
