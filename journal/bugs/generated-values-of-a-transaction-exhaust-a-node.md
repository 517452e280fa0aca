# Long generated values took a node past its memory

**Found by** a tester (a model), part "clients".

**Showed** An INSERT of 3,000 ids, with 1 MB generated from each, took a node of 256 MiB to 1.1 GiB.

**Cause.** A batch was sized before its generated values existed. So were the rows whose keys an UPDATE reads ahead.

**Fix.** Both stop once they have generated 1 MiB.

**Test.** `TestShortStatementsThatMakeManyLongValues`.
