# Overload refused a transaction that had locked a row

**Found by** a tester (a model).

**Showed.** After `SET @n = (SELECT … FOR UPDATE)`, an overloaded node refused the transaction's UPDATE with 1297.

**Cause.** A transaction counted as begun once one of its statements had waited its turn, and a SET takes none. Nor do DO and a SELECT of a function.

**Fix.** It also counts once any statement has used its snapshot.

**Cost.** None.

**Test.** `TestOverloadRefusesNoTransactionThatHasLockedARow`.
