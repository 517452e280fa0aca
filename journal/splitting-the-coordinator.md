# Splitting the coordinator

## The problem

At `40f03082`, `bulk/job` had 61 files, and one `coordinator` with 130 methods served fourteen kinds of job. A third of the commits to product code since 0.6.0 had touched it. Every kind could read every other's fields, so nobody could change one kind, or make it faster, without reading them all.

## The choice

Three levels, each of which imports only those below it:

| Package | Has | Lines |
|---|---|--:|
| `imports`, `change`, `migrate`, `snapshot`, `check` | A family's statements, its steps and its state | 2,540, 850, 1,260, 1,080, 240 |
| `stage` | `Pipeline` and `Load`, from encoding to publication | 1,710 |
| `job` | `Service`, `Coordinator`, claims, progress, outages | 1,820 |

The runner knows a family by one method, `Resumer.Resume`, after CockroachDB's `pkg/jobs`. Package `bulk` picks the family. The coordinator has 36 methods left, and 10 of its 26 fields.

A throwaway program on `go/types` moved each declaration, exported just the names that were used across a boundary, and listed the uses that pointed upwards. Bodies and file names stayed, so that merges follow the renames. The pipeline had known of a family in four places, which needed a design:

| It knew of | Now |
|---|---|
| The tasks that an import runs while it lists | `Pipeline.Early`, a function that returns their results |
| The order of an index build's slices | `stage.Relay`, two channels that the build sets |
| A group's answer to duplicates | `Load.IfDuplicates` |
| An import that outlasts a refusal | The import judges the error after the pipeline has |

## Options that were weighed, and not built

- **A second method for failures**, as CockroachDB has. Only backups and exports clean up, and they need the state of the attempt that failed.
- **Linking in `stage`**, as first planned. A node links a job that has ended without a coordinator or a plan, so it stayed with the runner.
- **Families that register themselves by kind.** A restore's dry run and its parts have the kinds of imports, so the spec decides too. One switch shows that more plainly.
- **A spec for each family.** `plan.Spec` is stored, and workers read it, so that would change a format.

## What is not clean

- `migrate` imports `change`, since a backfill is an UPDATE that runs as a rewrite.
- `Claim` still tests one kind, to name an import's phase, and `stage` knows which jobs may be batches, and keeps a dry run's keepers.
- `Progress` still has the offsets of slices and the quiet time of batches.
- A family embeds its `Pipeline`, and that its `Coordinator`. Bodies stayed as they were that way, but a family sees all that the two export.

No speed was measured. The calls, their order and the formats are as before.

## The fence, in the same way

`catalog/fence` held every record of the catalog, so any of its files could write any key. Now each package imports only those below it in this table, and `order`, `topology` and `kv`:

| Package | Has | Lines |
|---|---|--:|
| `fence` | A job's transitions, and the migrations that wait their turn | 4,810 |
| `past`, `access` | Moments, pins and safe points; accounts, named locks and settings | 770, 320 |
| `tables` | Records, names, views, renames, counters, and the log of earlier states | 1,240 |
| `evidence`, `receipts` | How far the shards had reached, and what is lost; `Once` | 340, 60 |

`receipts` was not in the plan. Pins and locks need it as jobs do, so it had to lie below all three. No key and no stored field changed.

A cycle kept these from going where their subject would put them:

| What | Is in | Because |
|---|---|---|
| The writes of disputes and checks | `tables` | A view contains the losses, and their write prunes the tables that are gone. |
| The log of earlier states | `tables` | Every write of a table's record adds to it. |
| `AcceptLoss`, `AcceptDispute`, `AwaitLock` | `fence` | They end jobs in the same write. |
| `AdvanceSafePoint` | `fence` | It reads the jobs, and gives `past.Advance` their versions. |
| `Freeze`, `ForgetPast` | `fence` | One needs a ticket, and the other deletes a dropped table's labels. |

The cost is that `tables.Put` and its like are exported, and only convention keeps callers other than the fence from them.
