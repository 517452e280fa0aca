# Several imports into one table: a design that is not built

Imports into one table still run one at a time, so a batch of 100 rows waits for a whole night.

## The design

A plain import would share its table while it works, and hold it only to check its keys and publish.

1. **Share.** The claim writes `sharer/<table>/<job>` and takes a first version. Sharers keep migrations and jobs that remove rows out. Any such waiter stops new sharers from joining.
2. **Work.** The job encodes, builds and verifies its files, and makes them durable on the replicas. It logs no `prepare` yet.
3. **Take the turn.** At its turn among the sharers it takes the claim and calls `Restamp`.
4. **Publish.** Each shard prepares the files under the new version, as it does a draft's kept files, and checks their keys. Then the job publishes as today.

A shard then still has one prepared load for each table, and `OutcomeOf` one holder. Invariant 15 holds, since the version is taken under the claim.
Of two imports that want one value, the later to take its turn finds the other's rows in the store.

## Traps

- The night's check of keys moves into the turn. On an old table it takes seconds, and batches would wait for it. So check before the turn at a snapshot, and in the turn only against runs and commits that are newer.
- Files that no `prepare` names live only as long as their builder's session. A lost builder then costs all of its shards, and not only those under way. Logging them as drafts avoids that, but a shard must then keep several prepared loads for a table.
- A build's step must wait only for the holder. Adding, publishing and removing an index must wait for all sharers. The check raises the generation, which would make every sharer's publish fail, so it needs another way to restart writers.
- The record of loaded files must be read again and sealed inside the turn, or two imports of one file both succeed.
- A copy reads its source at its first version, and the safe point must stay below that.
