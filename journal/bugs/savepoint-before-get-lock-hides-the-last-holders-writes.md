# A SAVEPOINT before GET_LOCK hid the last holder's writes

**Found by** a tester (a model), part "core", from a lead of "clients".

**Showed** as two invoices, made by two holders of one lock that each found none.

**Cause.** SAVEPOINT fixed the transaction's snapshot, and so did a look at an AUTO_INCREMENT counter. In MySQL only a read does.

**Fix.** Neither does now. A savepoint from before the snapshot stands for no writes, and keeps the transaction open.

**Cost.** One more timestamp in such a transaction.

**Test.** `TestOnlyAReadFixesTheSnapshot`.
