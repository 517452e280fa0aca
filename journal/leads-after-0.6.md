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
