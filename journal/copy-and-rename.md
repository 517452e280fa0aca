# A swap that cannot lose writes

## The problem

The manual's way to change a type is `IMPORT INTO new FROM TABLE old` and then a RENAME. It said to stop the writers first, and nothing
checked that. A tester, which is a model, left one running: 766 of 859 confirmed inserts were gone after the swap, with no error.

Two things are needed: to know whether the source has changed since the copy's snapshot, and to keep that answer true until the RENAME commits.

## Has the source changed?

Only the last of these was built. The others were weighed by reading the code.

| Option | Why not |
|---|---|
| Look for a version after the snapshot, as a locking read does | It scans the table. A deleted row leaves no version once it is collected, and to pin the snapshot until a RENAME that may never come would keep garbage for good. |
| Compare a digest of the source's rows, then and now | The second scan must run while writers are stopped. |
| Have writers leave a note while a copy exists | Every writer of a table that was ever copied would commit on one more shard. |
| **Each shard keeps each table's last commit** | It costs one small read and write in each shard's apply of a commit. The answer takes one call to each node, at any age. |

Loads are in the catalog. A first version compared the table's `LastLoad`. An existing test, which swaps tables beside empty copies, then failed:
a load of no rows, such as an idle `skip_loaded`, counted as a change. The table now keeps the last load that stored, removed or marked something.

## Writers that race the swap

The RENAME takes its turn in the queue, and marks the source as frozen. A commit's timestamp carries the catalog's revision, so a commit either sees the
mark and fails with a conflict, or was stamped before it. In the second case its locks are already on the shards, and the question waits for them like any read.
The mark belongs to the turn's ticket. Whatever ends the ticket removes it: the RENAME, a refusal, or the elected meta when the node's lease lapses.

The shards are also asked once before the freeze, so that a swap which must fail stops no writer.

## Which RENAME is a swap?

To match `RENAME a TO b, c TO a` would miss two statements, ALTER TABLE, and a copy of a copy. So tables keep their sources, including those of their sources,
and their last eight names. A swap is any statement after which a table has a name that one of its sources has had since the copy. If some other table
has had that name meanwhile, as after TRUNCATE or another swap, it is refused too.

The first version went on checking a copy after it had replaced its source, to catch a swap that is undone and made again. A tester found that this refused such a table for good:
in the nightly exchange with a staging table, and in undoing any later swap. Now the check comes back only if that very source has had the name again, and the copy has not been written since.

A second copy makes the table fresh only if it leaves none of the earlier rows. Otherwise a row that the source has deleted would come back. The job counts the table's rows to find out.

## What is left to the user

- Going back to a saved copy is a swap that loses writes on purpose. It needs `allow_stale_copy`.
- `DROP TABLE old` before the RENAME is not refused, since that would refuse ordinary cleaning up. The RENAME asks the dropped table's shards while its rows are kept, and names UNDROP.
- If `live` was filled from `staging`, an exchange of the two names looks exactly like a swap of a copy, and needs `allow_stale_copy` once.
- A table remembers its last 64 sources.

`test/sources/swap_test.go` has the spellings, the races at each step, a paused node and a replaced disk.
