# Several tables in one import

**Problem.** Invoices and their lines took two imports, so a reader could see one without the other, and a failure of the second left the first.

| Question | Chosen (4159018f) | The other way, which was reasoned about but not built |
|---|---|---|
| One job, or one for each table? | One for each, which the fence ties together. Workers, shards and all steps but the last are unchanged, so corrections, takeovers and undos needed no new case. | One record for all tables. Workers keep outputs by job, and the catalog its plan, bad rows and ids. Each would need a second key. |
| One version? | Each job stages under its own, which it takes in a write after the admission of all. Readers go by each table's last load, and one write sets all of those. | Shards and the catalog find a load's outcome and markers by its version alone, so two tables' loads cannot have the same. |
| Hold the tables, or share them? | Each job shares its table if it would alone, so batches pass the night. | To hold them is simpler, but a batch for the small table would wait for the whole of the large one. |
| Two such imports in one table? | The second waits. Every circle of waits then lies within one table, where it is already broken. | A graph of waits over all tables, in which a job that is ready to publish may have to check its keys again. |
| When do the jobs queue? | Once all have their plans, in one place | To queue at once would stop a table for as long as another's files are listed. |

Three cases needed care.

- A job that is ready may wait long. If it is taken over meanwhile, its new coordinator may stage files again, so an offer counts only in its own epoch.
- A DELETE may begin after an offer. The job withdraws that in the write that refuses it. Otherwise the offer would count again when the DELETE ended, while the job was still checking its keys.
- A job that gives way to an index build queues again. Its partners must free their tables too, or a RENAME of both that came in between would close a circle. The seeded test of the fence finds a deadlock without this.

## Under faults

`test/promises` races such imports in both orders with batches, DELETEs, unique index builds and undos, and in its last run with rewrites. Seeds 8 and 9 ran for three minutes each, with 1,073 of them
and about 70 faults, and had no finding. The longest request took 17 s. With the wait for partners taken out, a run of ten seconds had 227 findings.

## What it costs

The [manual](measurements-0.6.md#several-tables) has the times: about those of two imports side by side. Each job but the last makes two more catalog writes.

Imports of one table make no further call. Two of a million rows in turn took 6.5, 8.2 and 5.9 CPU seconds before the change, and 8.0, 6.4 and 6.9 after it.
Two of 100 rows took 163, 198 and 239 ms before, and 265, 180 and 220 after. Each figure is a median, and the binaries took turns at a load average of 60 to 90, so this rules out only a large difference.

## What is left

- Small imports of several tables do not overlap, and wait for a night of the same tables. That needs the graph over all tables.
- While such an import waits for one table, batches for its other tables wait behind it.
- Two FROM TABLE of one statement read two snapshots.
