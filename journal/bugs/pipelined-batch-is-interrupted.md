# A statement was killed if the next had been sent

**Found by** a tester (a model), part "clients".

**Showed.** JDBC's `executeBatch` got 1317 for some of its statements.

**Cause.** The engine's watcher took any byte for a client that had left.

**Fix.** Our watcher reads on into the buffer, and reacts only to the end of the stream. Commands that a client sent before it left are not run.

**Cost.** A client that leaves with over 16 KiB of commands unread is noticed only when a reply fails.

**Tests.** `TestStatementsSentAheadInterruptNothing`, `TestClientThatLeavesEndsItsStatementAndWhatItSentAhead`.
