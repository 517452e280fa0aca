# Writes beside a season's jobs

## The problem

In `bench season` on three nodes, inserts queued for 18 to 35 s beside the night, the expiry and the index build, against 4 to 6 s in 0.5.0.
The writes have 128 connections and come 2,000 times a second, so they queue as soon as one takes 64 ms. The client's pool also serves its waiters in random order,
which turns a stall of half a second into a tail of several.

The goal was 99% of inserts in 50 ms beside a night. **That is missed by about two times on one machine.**

## Where a write waited

A node's execution trace (`/debug/pprof/trace`, then `go tool trace -pprof=sync`) gives the time that each stack was blocked. It showed four causes.

| Cause | How it showed | Change |
|---|---|---|
| A link ingested its files while the shard applied it. All shards link at once, and so did each slice of a build. | Three quarters of all the time that applying was blocked. Reads had a p99 of 0.4 to 0.6 s. | The leader places the runs in the store first, and the entry only lists them. A read of other keys passes the load meanwhile (242873a1). |
| A small merge deleted the whole range between its runs. A night's runs belong in that range, so their ingest overlapped the memtable and waited for a flush. | 97% of the time that an ingest was blocked. | Such a merge deletes each run alone, and a tiny one record by record (242873a1). |
| Each publication changed the view, so a plain INSERT that straddled one rolled back and ran again with reads. The slower inserts were, the more of them did. | Second tries were 18% of the time that inserts spent committing. | An insert compares only definitions and grants (eaf60cca). |
| A timestamp made a linearizable read, and etcd confirms its leader in the loop that syncs its log. Batches write the catalog 20 times a second. | Most of a read's time, and a quarter of an update's. | The oracle asks the other metas for their leader and their mark, and reads only after a change (a509ca04). |

The wrong guesses were hot rows, since the hottest gets under two updates a second, and unique checks, which were 9% of a node's CPU.

## What each gained

The 99th percentiles over a whole season, in seconds. The first two rows had an idle 32-core machine and 40 million stored rows, and most of those runs were being traced.
The last two had eight crowded cores, a quarter of the traffic and one run each. Other work on batches landed between them.

| | Inserts, p99 | Reads, p99 |
|---|---|---|
| 93a980fa | 11.6, 1.5, 2.7 | 0.70, 0.40, 0.46 |
| With eaf60cca alone | 5.2, 1.3, 0.9 | 0.45, 0.48, 0.45 |
| 93a980fa, crowded | 0.76 | 0.48 |
| With eaf60cca and 242873a1 | 0.15 | 0.05 |

a509ca04 was not timed alone in a season. In sysbench the median commit timestamp went from 0.9 to 1.1 ms to 0.76.

The next table has all three, with the other changes up to a509ca04. It is `--nights 5 --rows 8000000 --files 1000 --quiet 3s` at the default rates, on the idle machine, in turn.
The host was contended in the first old run and the last new one, and the last two new runs were being traced.

| Each run | 0.5.0: the job, s | Inserts, p99, ms | Now: the job, s | Inserts, p99, ms |
|---|---|---|---|---|
| No job | | 1,518, 472, 124 | | 29, 36, 31 |
| The night | 2.5, 2.0, 1.5 | 1,042, 646, 159 | 1.1, 1.1, 1.7 | 96, 110, **558** |
| Its corrections | 3.7, 1.9, 1.6 | 3,847, 196, 268 | 0.4, 0.5, 0.7 | 60, 37, 110 |
| The expiry | 6.5, 4.0, 3.3 | 3,739, 309, 409 | 1.1, 1.0, 1.3 | 71, 75, 77 |
| The index | 12.7, 6.5, 5.4 | 10,162, 2,753, 521 | 1.6, 1.5, 2.2 | 45, 55, 232 |

Four fifths of an insert's time is now its two rounds of the log.

## Other designs

None of these was built.

| Option | Why not |
|---|---|
| Ingest at the prepare, so that even a scan never waits for a link | Files would enter the store before they are verified, and every abort would have to take them out. |
| Read a published load from its staged files until they are ingested | Every reader of runs would need a second source. |
| Have followers place their runs before the outcome too | Only the leader's applying answers a write. A node places its followers' runs when it is told of the outcome for its own shards, which costs no more calls. |
| A lease for the elected meta | A clock would be part of safety. |

## What went wrong

The first placing left a marker behind when the link itself did the ingest, so a restart hid the run. The shard's tests caught that.
A link also opened the staged files again, and a node that had lost them after placing was rebuilt for nothing (314b9210).
Tests that took files in the store for proof of a link now wait for the staged names to go.

## 200 million rows

One season at af58aeb0, on an idle machine, shows that these fixes are not enough at that size. The inserts' p99 was 2 to 3.6 s until the expiry, and 20 s from then on. It has not been traced.
