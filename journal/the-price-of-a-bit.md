# The price of a bit, and the parts of a large fleet

## The problem

[The last attempt](bytes-and-passes-of-a-row.md) left a row at 48 bytes shuffled and stored, by the fleet's count, and its CPU unchanged. The goals were still 40 and 40 bytes, 0.7 of 0.7.0's CPU,
250 ns a row for a unique index and 300 for CHECK TABLE. **Both goals for bytes and that for a night's CPU were missed again, and the other two are not shown on a quiet machine.**

On 96 one-core machines a byte through the tunnel costs 6 ns. So a stored byte is worth 24 ns and a shuffled one 12, where the whole process takes 1,700 to 1,900 for a row.
A stored bit is worth 3 ns, which is about what a scalar loop takes to write and read one value. That price decided nearly everything.

## Where the bits are

One of 768 shards, with 470,000 rows drawn as the generator draws them, with no repetition.

| | Bits a row |
|---|---|
| Rows, 28.1 bytes | Tracking number 56.4, invoice 49.3, customer 20.1, weight 19.7, time 17.2, charge 16.8, the pages' dictionaries 14.0, ports and status 13.7, id 12.2, note 5.1 |
| Unique entries, 8.6 | Key 39.0, id 29.2 |
| Their filters, 2.5 | 20 |
| Other entries, 5.9 | Id 29.2, time 14.5, customer 3.6 |

That is 45.1 bytes, and now 43.9. Segments hold 41.3, which did not change: 29 and 11 in records, and 1.3 in notes.

## Kept

The machine had twice as much work as cores. Times are ns a row, from single profiles unless a range is given. Sizes are exact.

| Change | Commit | By itself |
|---|---|---|
| A run's filters have 10 bits a key after the first 32,768 | 48d32a7d | 1.17 bytes stored, or 28 ns on a fleet. It has [a cost](#what-the-smaller-filters-cost). |
| A filter is asked for many keys in one loop | 48d32a7d | Asking two nights: 12 to 4 |
| A writer's small parts are read as one stretch, and its frame settles | 300e6a6f | Gathering a shard from the parts of 400 nodes: 157 to 113. An unchanged frame is not sent again, which by calculation saves up to 0.3 bytes there. |
| Codebooks are parsed by hand and begin in order, and a part keeps its counts | 9c90095a, a96fd691 | With the last row, 187 to 106. `BenchmarkNode` builds in 355 to 386, against 450 to 499, in turn. It parses all codebooks for its one shard, where a node has eight. |
| A key is compared with a union filter's whole bucket (AVX-512) | 235fffee | Checking a seventh night's keys: 141 to 76 |
| CHECK TABLE asks a union in the same way | caef1287 | That step took 28. Not timed afterwards. |
| A check spells its keys by the column | ed58f99e | 11.5 to 4.8 for a key of 25 bytes, alone |
| A writer packs numbers where they lie | ed58f99e | The copy took 5 on the fleet. Not timed afterwards. |
| Separators are listed in one pass (AVX-512) | ac4b5e39 | Reading plain CSV: a median of 72 to 66 in twelve pairs, which overlap |
| Whether to pass the page cache is judged for a whole file | 239f5731, e253b383 | CHECK TABLE leaves 39% of the files in the cache, not all of them. |

The last was a bug. One cached window made the kernel read 8 MiB ahead, so every later window was found cached too. My first fix counted all of a file's pages at each opening,
which was 44% of asking a large union filter, since that opens its file for each window. It now takes eight samples.

The fleets' profiles had pointed to the small parts. Gathering took 98 ns a row on 96 machines and 186 on 400, where a task leaves about 39 rows for a shard.

### What the smaller filters cost

Twenty bits were chosen so that a check would open no page. But a night asks for as many keys as the last one has, so it still opened a fifth of the pages, which lie in over half of the blocks.
With ten it opens all, for 8 ns more for each night that no union covers. There are usually at most three. Smaller loads pay more for each key. These are one shard's checks against three such nights, cached, as the best of 15, twice:

| Keys | 20 bits, ms | 10 bits |
|--:|---|---|
| 47 | 0.13, 0.15 | 0.14, 0.13 |
| 313, as in a fleet's tick | 0.16, 0.19 | 0.26, 0.16 |
| 4,700 | 0.35, 0.39 | 1.9, 1.2 |
| 47,000 | 1.8, 3.1 | 8.7, 9.2 |

So a load of a hundredth to a tenth of a night pays 130 to 330 ns a key, until the nights have a union. A table that keeps 90 nights is past that. Reads of one key were not timed: one in 80 opens a needless page of such a run.

## In all

CPU ns a row of three nodes with one thread each and 12 shards, on an otherwise idle machine, in turn. Nights have 5.6 million rows and come from a store. The later commit has other changes too.

| | 6e1913a7 | c5fa6903 |
|---|---|---|
| Second night | 1,498, 1,374, 1,297 | 1,363, 1,445, 1,310 |
| Sixth night, with the upkeep beside it | 2,054, 1,702, 1,515 | 1,617, 1,668, 1,617 |
| Unique index on all six | 531, 476, 404 | 407, 417, 394 |
| CHECK TABLE | 782, 449, 452 | 425, 432, 427 |

**Among three nodes a night gained nothing sure.** They have large parts and no tunnel. The index began right after the sixth night, so the last two rows include some upkeep.
After a rest, eight nights in six shards took 280 and 303, in one run. One pair of runs for each of twelve other shapes and formats showed none slower beyond the noise.

## Built and reverted

**A bit marks each value that is past a page's width** (06d34505), so that amounts and gaps take fewer bits and one can still be picked out. It saved 0.55 bytes, or 13 ns.
But packing a row went from 70 to 77 ns, unpacking from 27 to 30, and a read of one row from 4.7 to 5.8 µs. That does not pay for a new format and slower scans.

## Priced and not built

All are estimates.

| Idea | Saves on a fleet, ns | Costs |
|---|--:|---|
| Replicas make the filters | 32 | Two replicas unpack and hash each key: about 40 |
| Replicas sort the local index | 180 | About 160 |
| They get only its order, as row numbers | 105 | About 60, and must make the very bytes that were read back |
| Dictionaries for a run, not a page | 40 | No page could be read, copied or backed up by itself. |
| Sixteen digits as one integer | 6 | A division in every scan |
| Rice codes for gaps | 7 | As much |
| Records in a mixed radix | 12 | 3, but only where it happens to save a whole byte |
| No filters in large runs | 60 | A tick would read three times as much of each night that has no union. |

Those that do not exclude each other would together send a replica about 37 bytes, and gain perhaps 3% of a night.

## Wrong guesses

- That some pass could go. Of 870 ns from the file to the checked keys, the largest loop took 30. Hot, most kernels take a nanosecond or so for a cell.
- That entropy codes were the way to 40 bytes. The largest slack is in ids that an index must repeat, and in dictionaries that a page must.

## Left

- A check against unions decodes its own keys twice, for about 22 ns.
- Each pull brings its codebooks again: about 1.3 bytes a row on 400 nodes, by calculation.
- The Parquet reader makes new buffers for each file, which was about 130 ns a row in page faults with files of 20,000 rows.
