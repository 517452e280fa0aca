# Constraints and backfills as jobs

## The problem

NOT NULL and CHECK could be added only by copying the table with all writers stopped. An UPDATE failed at about 500,000 rows, the limit of a transaction.

## NOT NULL and CHECK (0b464e0c)

The job is an index build with nothing to fill. Its claim makes the constraint *unproven*, and its check scans the rows. So the fence, takeovers, PAUSE and the saved shards came with no new code.

| Question | Chosen | Not built, and why |
|---|---|---|
| What does a write that breaks it get? | 1213, as for an unfinished index | 3819 would let a migration that later fails decide a write. |
| Where are a load's rows judged? | By the builder, which reads its files once more | In the converter they would be judged by the plan's table and not the catalog's, and each kind of task would need its own check. |
| Loads that publish after the scan | They are judged as above | Holding the table during the scan stops batches for as long as that takes. Scanning only what has changed needs a second kind of scan. |
| A statement that also renames or adds a column | The unproven constraint carries the final columns, and rows are decoded with those | Refusing it would refuse Django's `ADD COLUMN … CHECK (n >= 0)`. |

The scan first gave each row to the engine as `NOT (check)`, and took 1.1 times an import's time. It now asks the imports' kernels and stored tests whether a whole batch is sound (e038a42b).
On 6 million rows two CHECKs went from 16.1 and 9.9 CPU s to 0.9 each, in one run, where the import took 10.

The simulation does not add constraints. Its steps are those of a build, and `test/fence` shows the two new guards by their mutations.

## UPDATE and INSERT … SELECT (16dc7cfc)

Both are `FROM TABLE` with a condition on the source, and an UPDATE also removes by that condition. The test runs each statement as a job and as a transaction, and compares counts and rows.

- **Every picked row is written again**, changed or not. Leaving out the unchanged ones needs one task that both converts and removes. Two tasks were already there, and their counts check each other.
- **A job only where a transaction would hardly do.** A DELETE becomes one from 10,000 rows. These jobs need the table to themselves and name a bad value in other words, so they begin at 500,000.
- **A guess that was wrong:** that a job needs no record in the table's history. A transaction that changes a key leaves a note, so that the row's file cannot load again. The first draft left none.
  Rows with a hidden key all get new ones, so that counts as a change of keys too.

## Left open

- An UPDATE holds its rows still until it ends, so a backfill of all rows makes every write wait. Slices would not be atomic. It needs the hidden table of an online rewrite, whose writers apply SET themselves.
- An UPDATE of all rows takes 2.7 times their import, against a goal of 2. It shuffles and sorts rows that stay on their shard, and their deletions too, and writes indexes that it does not change.

[Jobs from queries](jobs-from-queries.md) later added joins, grouping, CREATE TABLE … SELECT and sharing with batches, and timed the UPDATE again. An UPDATE of most rows now [runs as a rewrite](backfills-as-rewrites.md).
