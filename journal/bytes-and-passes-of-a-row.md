# The bytes and passes of a row

## The problem

On a fleet of one-core machines the program's own code is under two fifths of a node's busy time. Most of the rest follows bytes: a row has 130 from the store, crosses
the network twice for each byte shuffled, and four times for each byte stored. The aims were 40 bytes shuffled, 40 stored (both were 48), and 0.7 of 0.7.0's CPU.
**The second and third were missed.**

## Kept

Sizes are exact. Times are from a busy machine, and only rough.

| Change | Commit | By itself |
|---|---|---|
| Literals that begin alike are abridged for the shuffle | ba25f968 | A fleet's note takes about 9 bytes, not 60, so by calculation its row takes 41, not 48. Text with no common beginnings is left alone. It takes about 1% of a node's CPU. |
| A shaped cell's head may be a word of up to 128 bytes, not 64 | ba25f968 | A key with a long prefix sorts as integers again. With the stems, members send 116 bytes for such a row, where they sent 206. |
| A batch of up to 64 KiB is one page | 63ea30bf | The same rows' pages take 27.5 bytes a row, not 29.2. They were just past 48 KiB, so each batch made two pages, each with all its dictionaries. |
| A read by key picks one entry out of a page | 63ea30bf | A shipment takes 8 µs, and prose 49. [Earlier runs](pages.md) gave 22 and 40, and the old code was not timed again. It pays for the larger pages, except in rows of about 100 bytes of free text, whose page takes up to twice as long to inflate. |
| A scan inflates literals only up to its last column | e806370b | An index build on the shape `free-text` takes 1,550 to 1,760 ns a row, and 2,990 to 3,140 in 0.7.0. Columns after the prose gain nothing. |
| The sample of a keyless table is hashed many cells at a time | d40dfe71 | It adds 35 and 79 ns to reading a row of CSV, where it added 103 and 147. The hashes are the same. |
| A lane of literals keeps its frame | 4658329e | Packing batches again was 0.7% of a node's CPU. Not timed afterwards. |

None of them changes a stored format.

## In all

CPU ns a row of a second night on three nodes, in alternating runs on 32 cores, with all else that had changed since 0.7.0. The host was crowded in the last run of e806370b,
and two runs of 0.7.0 were cut off before their last cases.

| Night | 0.7.0 | e806370b |
|---|---|---|
| 6 million rows, 2,400 local files, 48 shards | 1,654, 1,763, 1,671 | 1,640, 1,649, 2,349 |
| The same from a store with MD5 ETags | 2,028, 2,315, 2,388 | 1,904, 2,028, 2,614 |
| 3 million rows, 160 files, 192 shards, one thread a node | 2,500, 2,625, 2,450 | 2,492, 2,376, 3,059 |
| The same from the store | 2,663, 3,101, 2,705 | 2,471, 3,197, 3,500 |
| 16 Parquet files from the store | 1,943, 2,539, 2,090 | 2,217, 2,086, 2,499 |
| Their bytes downloaded, a row | 124 | 57 |
| `free-text` | 11,919, 11,811, 10,892 | 12,258, 10,179, 11,947 |
| `long-prefix` | 3,174 | 2,965, 2,872, 2,967 |
| 100,000 rows from the store | 7,830 | 6,070, 5,760, 6,730 |

So the CPU of a row is about what it was.

## Not built

| Idea | Why not |
|---|---|
| Codes of variable length in pages | By the columns' distributions they save about 1.1 bytes a row. But no entry could be picked out, and every scan would pay. |
| Row numbers in local indexes (1.4 bytes), and filters that replicas make (2.5) | Each makes one file depend on another, or replicas' files differ from the one that was read back. With those codes they would give about 41. |
| Pages of 1,024 entries | About 1 byte, but every reader of batches has room for 512. |
| Handing the sort's integers to the page writer unspelled | Spelling is 3% of a node's CPU, and bounds, filters and local indexes need the text anyway. |
| Hashing a unique key once | The writer's joining and hashing are under 1%, and the read-back must do its own. |
| A quicker Parquet reader | Its own benchmark shows six times CSV's cost, but spells every number, which an import does not. In an import the largest part is Snappy. |

I had expected to find whole passes to remove. A profile of one node on one core has no function of ours above 2.7%, and the first ten add up to 17%.
