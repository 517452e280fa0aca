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
