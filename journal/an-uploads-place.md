# An upload's place

## The problem

An import of a client's own file became a job, and so got its ticket, only once the last byte had arrived. Its `replace_where` or REPLACE then took any batch that had been sent and confirmed during the upload, which for a pipe may last hours. An expected failure in `test/order` showed it.

## The options

| Option | Outcome |
|---|---|
| Note a line before the first byte, and queue the job at the end | Not built. Nobody waits, which is its charm. But a later `replace_where` ends first, the upload spares its rows, and both nights stay. To fail the upload instead would fail uploads of different nights, since the catalog keeps no ended job's condition. A later `on_duplicate = 'skip'` would also skip a row that then goes. |
| Give the job the earlier number, with no ticket meanwhile | Not built. It enters the queue's past, where those behind have already looked. |
| A statement's ticket in the stage of a listing, which the job borrows | Chosen. The function that says who waits is unchanged. |

**SEND comes before its import's options are known.** So its ticket is that of a `replace_where` that may take any row, unless WITHOUT says less, as the command does. A job may do less than its ticket announced, never more. The number stays with the connection on the node, so a client can neither choose it nor bring it to another cluster, and the job is refused unless the catalog still has the ticket.

**Each file has a ticket,** and an import takes the first of its own. One for the connection would save writes, but a file that was sent and forgotten would lend its old place to the next night's import, which would then spare the rows that it was meant to replace. For the same reason, and so that a connection never waits for itself, any other write on it ends the places.

**A client sets the pace.** Only later removals and imports of stored keys wait for an upload, but a migration waits for those, and batches for the migration. To let the migration pass them would let a TRUNCATE or RENAME overtake a job that is ready. So the upload's node watches its copy of the queue, and gives the place up after 30 s of silence with a job waiting, or 10 s with a migration behind. Both figures are guesses. The upload then fails, even a plain one: with a new place it would add its rows to the night that had replaced them.

**The command sent its files again if their node was lost.** That takes a new place, so it now leaves the choice to its caller if the import overwrites rows.

## What went wrong

My first test had a correction of a stored row return during a bare SEND. It waited, as it must for a removal that may take any row, and after 30 s the upload lost its place. That is the price of not knowing the options.

## Cost

A LOAD DATA writes to the catalog once more before its job, and that job is no longer recorded together with others. One with a WITH clause writes once more afterwards. SEND writes once for each file, and its import once for every 32.

360 loads of 100 rows, sent by 12 clients to three nodes, took 8.9, 6.8 and 5.0 s. Without the early ticket they took 4.0, 4.1 and 8.0 s. The machine was overloaded and the runs did not alternate, so a loss is likely and its size unknown. If it matters, record the tickets and their jobs together with others, as is done for imports of files.
