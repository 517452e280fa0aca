# Loads as runs of pages

## Problem

At `bd53d07` a row took 108 bytes on each of three replicas. The disk took them at its top speed while half the cores idled
([baseline](baseline.md)), and on small machines every byte also cost CPU on the wire. Pebble's writer and Snappy were 0.8 µs of a
row's 3.5. Every layout that Pebble offers had been measured ([layout](sst-layout.md)), and the rows hold about 40 bytes of information.

## Options

| Option | Why not, or why |
|---|---|
| A column codec in the place of Snappy | Pebble would still build each block entry by entry, and the codec would take it apart again. Not built. |
| A key schema for Pebble's columnar blocks, with the payload in the key | Its writer had measured 442 ns a row before any packing, and a deletion would need the payload. Not built. |
| Files of our own beside Pebble | Needs its own manifest, cache, checksums, snapshots and crash recovery. Not built. |
| **Pages as Pebble's values, under keys of the load's own** (`54e2710`) | Files stay SSTs, so staging, hashes, ingestion and snapshots stay as they were. Reads need a merge of our own. |

Runs lie above all plain keys, and not beside their shard's. A flush of live writes spans all shards, so it would overlap runs that lay
between them, and its compaction would rewrite them. It also means that linking a load no longer flushes the memtables.

## Taking an entry away

Three ways to collect a packed version were worked through on paper.

- A marker at the entry's own key and version. A copy of the run that is ingested later lies above the marker, and brings the row back.
- Keeping the tombstone for as long as the run. The garbage then needs a list of its own, or it stays for good once the run is merged.
- **Rewriting the page.** It writes a few KiB for a row's first update, and leaves nothing to remember. Batches of collection went from 2,048 keys to 512 to bound the wait.

Overlapping runs were at first unpacked into plain entries, and not merged into a larger run. A page has one version, and giving old entries the newest
would lift them over updates made in between. So an index lost its packing after 16 nights, until [merging](merging.md) found when that is safe.

## Measured

One shard, 416,666 random keys of 16 characters a night, on a busy machine, one run each (`internal/storage/shard`):

| | `bd53d07` | Runs |
|---|---|---|
| Conflict check against 1, 3 and 11 nights, ns a key | 179, 233, 531 | 116, 143, 372 |
| A missing key under 11 nights, µs | 297 | 149 |
| Scan, ns a key | 180 | 100 |
| Unpacking 16 nights, ns a key | | 604 |

The whole jobs are in [the figures of 0.6.0](measurements-0.6.md), and the pages themselves in [pages.md](pages.md).

## What nearly went wrong

- The first draft freed an unpacked run's files later, outside any lock. A snapshot from a replica that had not unpacked it could arrive in between, and
  the run would have been cut out of the new data. Freeing now excludes installing.
- A snapshot took one iterator for each key area. A run unpacked between two of them would have been in neither. They are now clones of one.
- The writer and the deriver shared one copy of the last key. A test that drops an entry on purpose showed it, by panicking.

## What a review found

Each was shown by a test in `internal/storage/shard` first, but for the last two, which came from reading.

| Defect | Cure |
|---|---|
| A link that failed after its ingest found its marker at the next try, and listed no run. The replica lacked the load until it restarted. | The marker makes it read its runs again. |
| Collection, and so the shard's log, waited while 16 MiB were unpacked. | The copy is made outside the lock, and thrown away if an entry was erased meanwhile. |
| A dropped replica's plain entries stayed in the files that it shared with its neighbours. | They are excised. |
| Collecting a small row rewrote a 16 MiB row on the same page, 512 times in a batch at worst. | A row that fills a page has its own. |
| A snapshot's files of runs each deleted a range, for which Pebble rewrites a file. | Only the other two parts do. |
| Unpacking ignored the disk's reserve, on all replicas on the same night. | It begins only with room for three times the runs, and stops at an import's reserve. |
| One index that could not be unpacked held up all after it. | The round goes on. |

Space after a crash between removing runs and freeing their files was suspected too, but Pebble deletes files that a range deletion covers.

A point read decoded a page in every overlapping run. It now asks their filters, if there are several. `BenchmarkGet` in µs, two alternating runs on a busy machine:

| Nights | A missing key, before | After | A present key, before | After |
|---|---|---|---|---|
| 2 | 21, 26 | 8, 7 | 23, 27 | 16, 21 |
| 11 | 110, 164 | 26, 23 | 109, 108 | 37, 34 |
