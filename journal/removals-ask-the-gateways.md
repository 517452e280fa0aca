# A removal asks the gateways for earlier batches

**Problem.** A batch has no record until its tick is published, so a later `replace_where` could not wait for it. [Ticks](ticks.md) therefore refused such a batch with 1213. A tester (a model) showed that the usual retry then bills its rows twice, with no fault.

A model weighed these by reading. Only the last was built, and its cost was not measured on a fleet.

| Option | Why not |
|---|---|
| Record every batch | All submissions contend for one key. Ticks exist to spare that write. |
| Publish the batch late, without the rows that the removal's condition fits | The batch must also settle keys that it shares with the replacement, and an UPDATE, an UNDO or `on_duplicate = 'update'` has no such condition. Its counts and its undo would need new rules. |
| Refuse with an error that programs do not retry | A correction of any other night would fail a batch that is wanted. |
| Have the removal turn earlier batches into jobs at once | On a busy table each correction would make dozens of jobs. |
| **Have the removal ask every node, and wait** | |

A gateway announces a batch before it takes the batch's timestamp. So one that a removal's question misses has a higher number. The gateway keeps it announced until it is published, refused or recorded, and from then on the queue's own rule applies.

The question only spares a refusal. Safety stays in the catalog, since a node may be silent:

- A removal leaves a receipt with its number when it begins. A batch with a lower number is refused, and so is one that is older than the receipts.
- A claim does not depend on the queue, since tickets used to arrive in order. So the write that records an earlier batch also writes the key on which all claims depend.

Receipts are by name and expire by themselves, which replaced a list of the last 32 removals. They are now rewritten, so the meta checks a receipt's age again in the write that drops it.

TRUNCATE, DROP and RENAME still ask nobody, and a batch that they pass is refused. They also pass a job that is listing its files.
