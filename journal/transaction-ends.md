# Who ends a transaction

The end of a transaction was inferred after each statement, from its error and from `autocommit` as the statement had left it. A dozen bugs came of that.

`gateway.kindOf` gives each statement a `session.Kind`, or refuses it. `session.StartStatement` and `FinishStatement` act on the kind, and nothing else commits.
A client can rely on three rules: COMMIT and ROLLBACK always end the transaction, 1213 always does, and no other error loses an earlier statement's write.
The exception is 1180 from an implicit commit, which says that it is unknown.

| Question | Chosen | Not chosen |
|---|---|---|
| An atomic SET | The session holds back what the engine assigns. Later values then read the old variables for free. | Undoing after a failure: it would not fix the swap. Running SET ourselves: it would copy the engine's rules for character sets. |
| A killed implicit commit | 1213 | 1317, as first seemed right. A client would repeat its BEGIN, and take the earlier writes for stored. |
| An autocommit UPDATE that leaves very many rows alone | The first 7,000 or so are locking reads. For the rest it tells the meta that it has locked the table, and checks them only if a rival has locked a row that it writes. | Covering the whole table, as a transaction does. One INSERT a second would fail a nightly UPDATE. |

The last is enough because, in any cycle of such statements, the last to commit writes a row that an earlier one has announced. It then checks its own, and loses.

The model test found one more: a SAVEPOINT that gave 1317 had taken effect. Savepoint statements and USE report what they did, KILL or not.

MySQL 8.4 was asked about the corners: COMMIT, ROLLBACK, a schema change and SET SESSION TRANSACTION each use up SET TRANSACTION, and error 1792 does not.
A READ ONLY transaction may run DDL, since that commits first, and a READ ONLY session may not.
