# A prepared ALTER is refused under overload

**Found by** a tester (a model), as a lead with no script.

**Showed.** EXECUTE of a schema change waited in the line of statements, which an overloaded node refuses. The manual says that it never refuses one.

**Cause.** The line was chosen by the word EXECUTE.

**Fix.** It is chosen by the prepared statement's text, as in the binary protocol.

**Cost.** None.

**Test.** `TestAPreparedSchemaChangeWaitsInNoLine`.
