# A slightly late RENAME takes a later batch along

**Found by** a model, as the cost of [not refusing a swap](swap-beside-a-feed-is-refused.md).

**Showed.** A RENAME's node stood still for 0.2 s. A batch that was sent to another node meanwhile was confirmed, and then went with the old table.

**Which promise.** The RENAME removes no row, and the batch is in the table that had the name when it was confirmed. So neither "the later import wins" nor the order that readers see is broken. What breaks is the manual's rule that only statements within 50 ms count in either order.

**Why the batch cannot reach the new table.** Until the slow node sends something, all other members see the same messages as if no RENAME had come. So they must do the same with the batch in both cases, and they have two choices.

- They publish it in the table that has the name. Readers have then seen it there, and it may not even fit the other table.
- They hold it until every node has said that it has no earlier RENAME. Then every batch waits for the slowest node, and for a silent one until its lease ends, although almost none has a RENAME before it.

**Why it is not refused.** That would keep the rule, and `02ed544a` did so. On a busy node 7 of 25 swaps beside a feed then failed. The client can only send the RENAME again, which takes the same batch along, and more. So the refusal moves no row to a better place.

The same argument holds for a late TRUNCATE or DROP, where the batch would be lost. There the refusal saves it, so they are refused.

**What would make both rarer.** The meta could give the ticket in the statement's first call, and a later job that has claimed the table but is not yet published could be sent back into the queue, as a tick's batches are. Neither was built.

**Tests.** `TestASwapThatIsALittleLateLeavesALaterBatchToTheNewTable` and `TestATruncateThatIsALittleLateIsNotRefused` are expected to fail.
