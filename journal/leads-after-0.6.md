# Leads after 0.6.0

Suspicions that had no script, and what testers (models) found when they tried them on real processes.

| Lead | Verdict |
|---|---|
| AS OF misses the last commit of a lost meta | Real: [its file](bugs/as-of-misses-the-last-commit-of-a-lost-meta.md). |
| A BLOB parameter in JSON_OBJECT becomes text | Real: [its file](bugs/blob-parameter-is-cut-and-stored-as-text.md). |
| UNDO removes rows that a later import skipped | Real, and open. `skip_loaded` now refuses the later file, but its label still attaches. Refusing the undo by ranges of keys would have refused unrelated ones. |
| A rerun that skipped a file hides that file's undo | Real, also [by a label](bugs/label-attaches-after-the-rows-that-it-skipped-were-undone.md). |
| An `on_duplicate` draft loses a rival's row | No loss. The job failed with a duplicate in 6 of 6 tries. |
| `accept-loss` misses the jobs of rewritten, restored or undropped tables | It listed them. |
| Changing the database rolls a transaction back | Not seen through JDBC. |
| A BLOB counts as a number in a job | Seen only with test hooks. |
| A whole DOUBLE added to a BIGINT differs from MySQL | INSERT … SELECT agreed. UPDATE was not tried. |
| A job from a query, or an UPDATE's that gave way, runs again over rows that waited for it | Real, both. |
| A tried job that gave way ignores `lock_wait_timeout` | Real. |
| `queueAgain` drops a hold under a rewrite | Held with a rewrite waiting. No job could be made to give way under a running one. |
| A MODIFY that repeats a generated column of 0.6.0 changes its values | Real on a `_ci` connection, in 4 of 19 cases. |
| A lake's expired commits, or sanitised names in a struct, are refused wrongly | No wrong row in 200 Delta logs. 16 of the 150 whose keys could repeat were refused. The struct loaded. |
| A correction changes unique values, or an UNDO follows a rerun, and the file loads twice or is skipped | Fixed: it is refused. |
| A file with no header loads twice after a dropped and an added column | Real. |
| A batch's generated ids meet a running import's own | The import gets 1062. No loss. |
| AS OF a job's `finished` misses the job | Real: [its file](bugs/as-of-a-jobs-finished-time-misses-the-job.md). |
| CANCEL, PAUSE or a build never wins beside steady batches | Not seen beside 40 clients, with no delay on the links. |
| SHOW IMPORT JOBS lists under 1,000 | Not seen. |
| A restored table refuses a file whose WHERE kept no row | Not seen. |
| A restored table gives its last BIGINT UNSIGNED again | Real. |
| `SET id = id + 1` on many rows gets 1062 | Not seen. |
| `skip_loaded` after ten undone reloads | A clear refusal. |
| The hidden tables of rewrites and restores can be named | Fixed. |
| 'true' becomes an ENUM's '1', and widening INT UNSIGNED breaks a CHECK | Real, both. |
| A backfill judges rows that it does not pick | A refusal, with 3819. |
| An UPDATE beside or behind a migration of keys | Held. |
| SAVEPOINT fixes the snapshot before a GET_LOCK | Real, and unlike MySQL. |
| A table is dropped during its backup | Held: all rows were restored. |
| mysql2's DOUBLE and BLOB parameters mean otherwise in jobs | 45 statements agreed with their transactions. They were not compared with MySQL. |
| A transaction draws ids from an old block | No loss: COMMIT got 1213. |
| LOAD DATA stores a byte order mark, or outlasts KILL QUERY in a transaction | Real, both. |
| LOAD DATA's ids, `@doc`, a mapping's two names, no `partition-spec-id` | Fixed, or held. |
| A backup that fails at its last listing stays listed, and a restored table forgets a loss | Each seen once. The [second](bugs/restored-table-forgets-its-loss.md) is fixed. The first is left: by reading, the manifest is withdrawn a second after the failure. |
| A 409 of the store counts as success | Fixed. |
| `AcceptLoss` aborts a job twice, `ForgetPast` has no guard, two DROP BACKUPS or skewed clocks cut a chain | Fixed or harmless, by reading alone. |
| CHECK TABLE never yields, `status` passes over full disks, two alerts stay quiet, members delete others' marks, a late copy of a GET_LOCK takes the lock | Real by a developer's reading (a model), and fixed. |

Each that is real has its file in [bugs](bugs/).

These have no verdict.

- Tried, but the case was not reached: the recheck of an `on_duplicate` draft that has waited, a postponed DELETE under READ COMMITTED, an UNDO behind a rewrite or under a newer generated column, AS OF in a repeated hour, and `accept-loss` that gives no answer.
- Not tried: AS OF between `accept-loss` and its drop of a NOT NULL, a weak ETag that 0.5.0 recorded, a group's token that is never given back, and what a node that is cut from its peers holds up (a RENAME swap, an ended job).
