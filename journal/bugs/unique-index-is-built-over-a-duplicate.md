# A unique index was built over a duplicate

**Found by** a tester (a model), part "core".

**Showed** with no fault. During CREATE UNIQUE INDEX, one transaction gave a new row an old row's value, and then rewrote the old row.
Both got OK. Two rows had the value, the index found one, and CHECK TABLE said Corrupt.

**Cause.** The old row's entry was only staged, so the writer could not see it, and put `value → new row`. Rewriting the old row
deleted that key and put `value → old row`. The buffer keeps a key's last write, so the new row's entry vanished before any shard
saw it, and the shard took "same owner, releases nobody" for harmless.

**Fix.** The buffer, which every write passes, refuses to delete an entry in the name of one row when the transaction has put it for
another. That is 1213. It closes the kind: across transactions both versions reach the shard, whose replay sees two owners; within
one, the buffer sees them; and a put over a visible entry is a duplicate.

The shard's rule was left alone. "Same owner, releases nobody" still rightly comes from a second row that is added and deleted before
the first is rewritten. And prewrites are replayed from the log, where a stricter rule would let replicas differ across the upgrade.

**Cost.** One comparison for each repeated key. A transaction that moves a value from an old row to a new one, new row first, gets
1213 during the build, as it gets 1062 after.

**Tests.** `TestNoWriteTakesAnotherRowsUnfinishedEntry`: five shapes, three isolation levels, four steps of the build. The simulation's
writers and the fault checker's clients also touch one value twice. Each catches the old code, which is the mutation `no-entry-owner-check`.

The new transactions shifted the simulation's random numbers, and it then missed `no-draft-kept` in its 3,000 schedules: it had found
that one by luck. Writers now chase a draft's rows, and seed 134 finds it. No limit or seed was changed.
