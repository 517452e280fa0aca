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

These come from reading the fixes, and nobody has tried them yet.

- A DELETE job from a query, or an UPDATE's job, may still run again as a transaction after it has held its table. f7850925 stops that only for the workers' DELETE.
- A tried job that has given way may ignore `lock_wait_timeout`.
- `queueAgain` may drop a job's hold on its rows if the table is being rewritten.
- A MODIFY that repeats a generated column of 0.6.0 may change its values.
- `whyUnordered` may refuse one expired Delta commit whose files differ only by UUID, and `areSameMembers` a struct whose names a writer has sanitised.
- AS OF a moment between `accept-loss` and its drop of a NOT NULL may trust that constraint.
