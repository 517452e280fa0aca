# A large write is refused for a transaction on other rows (open)

**Found by** a tester (a model), twice in one record, on a starved node.

**Shows.** A DELETE or UPDATE of rows that nobody else wrote gets 1213, which says that a transaction has written one of them together with a later import's row. Nothing is changed.

**Cause.** A write names at most 128 rows to the meta, and past that the table stands for them.

**Not fixed,** and nothing was tried. The meta could answer with the transactions' own hashes, which the write would compare with its rows.

**Test.** `TestALargeDeleteThatRunsAgainIgnoresATransactionOnOtherRows`, which is expected to fail.
