# A small query is turned away behind a slow one

**Found by** a tester (a model), part "leads". Script: `small-query-is-turned-away-behind-a-slow-one`.

**Showed.** It got 1038 after 10 s.

`TestLongRowsStayWithinMemory` once had three statements refused at a load of 400. Starving the nodes of CPU did not repeat that. Clients that read 2 MB a second did, after 13 s.

**Cause.** Only the oldest account could take the budget past its half, and a waiter gave up after 10 s in which no memory changed hands, though the holder was working or sending.
A result's first row waits after the point from which a statement is tried again, so autocommit reads were refused too. And sending an answer made a quiet transaction look busy, so that it kept its turn.

**Fix.** A waiter is refused only if it cannot fit beside those that stall: a quiet transaction, or a statement that has waited 10 s for its client, a named lock or a job.
Accounts under an eighth of the budget pass the queue, up to a quarter between them. A statement that is pushed out starts again, also in a transaction that holds no memory.

**Cost.** A large statement waits for as long as an older one runs.

**Test.** `TestNoQueryIsTurnedAwayBehindASlowOne`, and in `base/memory` `TestSlowWorkTurnsNobodyAway`, `TestASlowClientTurnsNobodyAway` and `TestIdleWorkKeepsNoTurn`.
