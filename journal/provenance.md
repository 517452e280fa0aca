# A row's provenance

## The problem

The promise that a night loads once is about rows, but 0.7.0's records were about jobs and ranges of keys. Every writer had to leave a note, a missing note doubled rows, and a broad one refused honest work. A removal, too, had to know which rows a later import had brought. So each row now has three hidden columns (`b2971e1b`): its origin, its ticket and its first key. [The storage format](../internal/data/schema/doc.go) says what they hold.

They are ordinary columns that SQL does not list, as the hidden key already was. So pages, digests, backups, bounds and conditions needed no new case, and an old row gets them as it gets any added column.

## The origin's number

It has to rise, cover a million files of one job, cost an INSERT no round trip, and differ between clusters, in 63 bits.

| Option | Outcome |
|---|---|
| The job's ticket, and the file below it | A ticket has 20 bits of counter, since one write accepts many jobs. With 21 more for files, too few are left for the cluster. |
| Two integers: a timestamp, and the cluster with the file | Exact, but a fourth column, nine more bytes in each plain row, and no single interval for a run's bounds |
| A random offset for each table | A staging table that is made anew each night would scatter the target's origins, and merged runs could no longer be skipped |
| A restore renumbers origins | Two tables that are restored apart would lose what they have in common |
| **An offset for each cluster, plus the job's id or the transaction's timestamp** | Chosen. Two clusters of ten million jobs each overlap with a chance of 1 in 30,000. |

Three things differ from the first design.

- Old rows do not read 0, but their table's identity. A copy brings them into another table, whose own old rows would then seem to be the same ones.
- The statements of one transaction share an origin if they share a timestamp. Two of their rows are confused only if the transaction inserts a key, moves the row and inserts that key again, and that can only cause a refusal.
- Whether an input gives its AUTO_INCREMENT key is known only row by row. So a row gets its file's origin if its id is generated, and its job's otherwise. Deciding for the whole job would have charged every such table two bytes a row.

## What it costs

The benchmark's night of 8 million rows in 1,600 files, on three nodes and 12 shards. "Without" is the same commit with the columns left out.

| | 0.7.0 | Without | First try | Now (`bfc2a0e8`) |
|---|--:|--:|--:|--:|
| Bytes stored on a node | 336,518,594 | 336,021,434 | 350,538,427 | 336,517,497 |
| Bytes between nodes, shuffle and copies | 876.9 M | 875.9 M | 904.7 M | 877.1 M |

The guess that a constant column is free was wrong by 4%, though the column itself was. A batch is cut into pages by the length of its rows as if they were joined. Fourteen more bytes put 512 rows over the limit, so each batch became two pages, with two sets of dictionaries. Now 16 bytes of each entry don't count. That probably spares the table without the columns a few cuts too, since it is smaller than in 0.7.0.

With that alone, the profile showed 2.4% more user time. The largest parts were hashing, comparing and ranking 512 NULLs as text. All rows now share one cell, which one comparison of memory shows, and a page writes a constant number without sampling it. The profile then showed 0.8%.

The machine was shared and overloaded, and alternating runs differed by 10% and more. So both binaries imported at the same time, five or six times for each pair of fresh clusters. The medians of the nodes' CPU time, with against without, were +2.2, +2.7, +1.5, +0.1, +1.6, −0.2 and +0.6%, or 1.2% on average. One binary against itself gave +2.7 and −0.2%. Against 0.7.0, with all other changes of this release, one pair gave +2.0%.

## Replacing rows

A row that `on_duplicate` replaces hands on its origin. But such a job keeps its draft's files, so that it need not write the night twice.

| Option | User seconds, with 2% of a night sent again |
|---|---|
| 0.7.0 | 9.6 and 8.4; later 10.1, 11.4 and 10.3 |
| Write every shard that replaces a row again (`7178a0a8`) | 14.7 and 14.7. With all rows replaced, 65 against 38. |
| Keep the other rows' files, and add the replacing rows in files of their own | Not built. The runs of one load would overlap, which verification forbids and merges don't expect. |
| **The draft's builder looks the stored rows up** (`d703af48`) | 10.1, 12.0 and 13.1, beside the later three of 0.7.0 |

Writers can change the stored rows until the draft guards their keys. So both passes digest what is handed on, and a shard where they differ is written again. That needs each replacing row as it came, and so does the comparison below, so the builder sets a copy aside.

## Comparing rows (`16128370`)

| Question | Choice | Why |
|---|---|---|
| Where do the added rows come from? | The staged files | Running the tasks again would read each file twice, and not know what `on_duplicate` leaves out. Their outputs are gone after a takeover. A dry run keeps no files, so it does read again, but only if a related row is kept. |
| When? | After staging | Where both first keys are NULL, the primary key decides. Before the shards guard the keys, an UPDATE could move the stored row between the two checks. |
| How are first keys shuffled? | Each of up to 16 nodes pulls its share of the hashes from every shard | Nobody keeps state, and a repeated pull does no harm. The price is one scan for each share. Pushing would scan once, and is the next step if such joins become common. |

UNDO also refuses beside a row that was inserted since and meets the removal's condition. The origin's timestamp cannot say "since": a blind INSERT takes one that is up to five seconds old, and a transaction may be much older. Nor can the condition alone, since an old row may have been updated to meet it. So each inserted row that meets it is looked up in the table as that was before the job.

## What is left

- Runs from before the upgrade have no bounds on the origin, so a comparison reads their keys. A scan is also bounded only by the least and the greatest of the origins that it wants.
- A restore hashes its rows once more, since it clears their tickets.
