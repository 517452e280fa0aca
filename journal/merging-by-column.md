# Reading overlapping runs by column

## Problem

A scan could take a page whole only if nothing overlapped it. With a random key everything does, and in a live table a few updated rows lie among most pages. Such scans, every merge and
every secondary index of CHECK TABLE stepped from entry to entry, at about 200 ns each. Their witness then did so again, backwards.

## Options

| Option | Verdict |
|---|---|
| Scan each run by itself, and trust the heads that no key is in two | An interrupted merge and an index build's slices repeat keys, and merged heads no longer show that. Not built. |
| Drop equal keys by a hash table, and give batches in no order | Cheapest, but merges need the order, so both would have to be kept. It became the witness. |
| **Order the keys of a stretch as words, and gather each column** (`516037b5`) | One reader for scans, merges and checks. |

A stretch is all that the lanes have up to the first end of a page, so about 512 entries. Its keys begin alike. The next six or seven bytes and the entry's number make one word, and words merge with no branch.
Only ties compare whole keys. Keys that agree in those bytes, as collated text may, fall back on an ordinary sort of the tie.

The witness goes backwards and counts by hashes. It now follows the scan every few megabytes, so that it reads nothing from the disk again.

## Past the cache

Without cgo, Pebble allocates each block that it reads. That fed the collector, took a page fault for each fresh buffer, and pushed out the blocks that statements need.
A long pass now opens the run's own file, with buffers that it reuses (`3c7efe7e`). That is right only if the file has the pages that the reader's view has:

| Danger | Guard |
|---|---|
| A page has been rewritten or deleted, perhaps only in the memtable | The run's head, or the sum of its masks, says so. |
| That happened after the view was taken, and a compaction followed | The view's run must still be the current one after the files are listed. |
| A later merge has used the run's id again, or a compaction has split the run | The file's head and first key must be the run's. |
| The store has lost a page that the file still has | No other file may reach into the run's pages. Otherwise CHECK TABLE would miss it. |
| The file is damaged | The reader reports it as Pebble would. |

## What each gained

These are CPU seconds for a night of 400,000 rows, in a table of 100 with a random key. Each is the mean of 16 nights in one run, on a heavily shared machine.

| | DELETE by date | Upkeep |
|---|--:|--:|
| `3ddbd9a1` | 2.82 | 2.06 |
| By column, and a faster check of each new union (`516037b5`) | 1.68 | 1.83 |
| Past the cache (`3c7efe7e`) | 1.44 | 1.48 |

[CHECK TABLE](check-table.md#speed) gained most.
