# Lost data is said aloud

**Problem.** Testers (models) showed four ways in which 0.5.0 hid a loss or made it worse:

- A give-up waived the check of the logs against the catalog. Half a night was then visible, 44 of 100 duplicate keys were accepted, the label answered `succeeded`, and `status` was healthy.
- Replicas that were known to differ went on answering. COUNT(*) gave 0 of 35,000.
- An outvoted node was emptied, though it could be the only right one. A node that heard of its own give-up erased its replicas too.
- Once a whole group was lost, no table could be loaded again.

## What was chosen

| Question | Options | Choice, and why |
|---|---|---|
| Should a give-up that loses data be refused? | Refuse it, or let the shard stop | The shard stops. A give-up can come before the survivors have started, so a refusal could not be complete. `give-up --undo` makes the order harmless. |
| How does a lost shard go on? | The command picks a survivor and writes new members, or it only waives the evidence | It waives. If a current disk returns between the operator's look and the write, picking would discard it, and a waiver loses nothing. The waiver names the positions that it covers, so it excuses no later loss. |
| Does a lost shard stop whole tables? | Every statement, or those that need the shard | Those that need it. The other shards' answers are right whether or not the disk returns. A dispute stops the whole table, since its shard still serves other tables. |
| What of unique indexes afterwards? | Warn, or rebuild | They are compared with the rows, and rebuilt if they differ. The table stays stopped until then, by a list of index ids, so that a rebuild or a DROP INDEX ends the stop without a second write. |
| What of a lost job's label? | Free it, or refuse it | Refuse. The list of lost jobs errs on the long side, and a freed label with `replace_where` would undo later updates of a night that was whole. |
| How is one replica of a running node set aside? | Its snapshot stream in a file, or a checkpoint of the store | A checkpoint. It is made of hard links, and a node can be started on it, which `TestAStoreThatWasSetAsideStillHasTheLostRows` does. |

Only the chosen options were built, in 786116ef.

A tester's script expected give-ups and a DROP alone to revive a lost group. That would make the give-ups final, while `give-up --undo` can still save the other tables' rows.
So the script needs `accept-loss` added, as its own notes allow, and then holds.

## The last two seconds

Nodes record their logs' positions every 2 s, which misses an import that was published just before two disks died. With positions alone, a test that holds those records back saw one of two shards, or both, serve without the night.
So the publishing write now records which shards staged files, one bit each, and replicas that restart together must have that load between them. This also replaced a lone node's separate check.

A wrong guess came first: that every shard logs every load, so that `Table.LastLoad` would do. A shard with no rows of a load logs only its end, and a cluster would have called itself lost after a power cut.

A shard also stops if a given-up node had cut its only survivor off (3e2ddbe0), since nothing can show what came after.
Statements in those seconds were [covered later](last-moments.md).

## Who may be outvoted

Numbers alone now decide only if the majority's replicas are independent and no other has more entries. Otherwise the indexes must agree with the majority.
Where no index can tell, the table stops and the operator decides. The expected-failure test of that case asked for a repair, which nothing in the data can justify; its successor requires the refusal, and the repair after `accept-loss`.

**Cost.** A lone wrong replica from before 0.4, in a table without an index, now stops that table instead of being repaired. An outvoted node needs room for two stores.
