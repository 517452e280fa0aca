# Timing a night on an old table

`bench run` times a table's first nights, with nobody else importing. The target is the ninetieth night, beside partners' batches and live statements.
`bench season` (77d79b0d) plays that at any size. [The manual](../docs/bench-command.md#a-season) has its steps.

## Choices

- Everything is timed from when it was due. A client that waits for each batch before it sends the next would count a stall of a minute as one slow batch.
- Reads, writes and batches have their own connections. Otherwise writes that wait for a job would use them up, and make the reads look late.
- Batches are written beforehand, so that making them takes no processor time from the cluster. Their number is therefore finite, and the result says if they ran out.
- The client makes each batch again for its sums, and needs no access to the files. The files have a fixed time, so that a copy on each machine of a fleet passes for a shared mount.
- Corrections add a cent to each row, and so does each update. A lost one of either shows in the sum of charges. They touch different nights, so that neither undoes the other.
- Updates are less skewed than reads. At 1,000 a second, the reads' skew would send over a hundred to one row, and measure only that row's queue.

## First figures

```sh
bulkhead up --dir c --nodes 3 --meta 1 --shards 12 --memory 2GiB --file-root files
bulkhead bench season --dir c --nights 11 --rows 1000000 --files 400 \
  --batch-rate 2 --batches 200 --batch-rows 10000 --reads 100 --writes 100
```

Three runs of each, in turn, with the same client. They had ten shared cores of a 32-core machine whose load average was 82 to 150, so only large differences mean anything.
A run had 17 to 28 batches, so the 99th percentile is the slowest. Every run passed its checks, and no batch or statement failed.

| Median (range) | 0.5.0 | c4afd1fc |
|---|--:|--:|
| The night, s | 0.64 (0.60 to 1.13) | 0.69 (0.54 to 0.72) |
| Its corrections, s | 0.38 (0.38 to 0.75) | 0.39 (0.38 to 0.42) |
| The expiry, s | 1.47 (1.16 to 2.85) | 0.67 (0.46 to 0.71) |
| The index, s | 2.44 (1.53 to 3.97) | 3.50 (2.00 to 3.95) |
| Slowest batch with no job, s | 0.20 (0.14 to 0.21) | 0.18 (0.16 to 0.30) |
| Slowest batch beside the expiry, s | 1.14 (0.77 to 2.50) | 0.48 (0.39 to 0.51) |
| Slowest batch beside the index, s | 2.55 (1.28 to 3.87) | 0.30 (0.29 to 0.32) |
| Reads, p99, ms | 85 (39 to 110) | 54 (44 to 64) |
| Inserts, p99, ms | 203 (95 to 224) | 96 (93 to 117) |

In 0.5.0 a batch waits for the whole index build. Now it passes the build, and the build takes longer. A batch still waits for the night and for the expiry.

**That holds only at these low rates.** Three runs of each on an idle 32-core machine, at the default rates (`--nights 21 --rows 3000000 --files 1200 --batches 150`), showed the opposite.
The index took 5.9 to 15.4 s in 0.5.0 and 48.6 to 52.0 s in 6000cf47, and the batches' 99th percentile beside it rose from 6 to 18 s to 25 to 29 s.
One cause was that [a batch waited for its table's history](is-it-already-loaded.md#what-it-costs).

Two fixes followed: aa19de0d, and 3e504fe7, which lets a build's steps go before the loads that wait. The next table has the same nights and batches with
`--reads 500 --writes 500`, three runs of each in turn on a 32-core machine that ran nothing else. The first three rows are from `bench run --seed 613` just before each season.

| Each run, s | 0.5.0 | 51eb2d8d |
|---|---|---|
| First night of 20 million rows, alone | 2.17, 2.10, 1.78 | 1.83, 2.09, 1.80 |
| Second night, alone | 2.57, 1.98, 2.00 | 1.96, 2.00, 1.89 |
| Index on both, alone | 0.90, 1.14, 0.83 | 0.98, 1.12, 0.99 |
| The season's night | 0.97, 0.93, 0.71 | 0.81, 0.79, 0.77 |
| Its expiry | 2.77, 2.60, 2.17 | 2.23, 1.36, 1.31 |
| Its index | 6.8, 5.2, 4.6 | 13.4, 11.5, 12.6 |
| Batches beside the index, p99 | 10.5, 7.4, 4.6 | 10.6, 6.1, 7.4 |
| Inserts beside the index, p99 | 0.24, 0.17, 0.27 | 1.16, 0.30, 0.34 |

A limit of 60 s on the client cut off the closing checks of five of these six seasons, and the last 14 batches of the first new one.
The index on 40 million rows is probably quick enough to be one slice. In several slices, at 5029c815, it took 1.74 times as long as in 0.5.0.

So at five batches a second, slices do not yet pay: the build takes twice as long, and batches wait about as long as before. The cause has not been found.
The suspects are that each batch's publication gives open writers 1213, that union filters are made again for each slice, and that runs which have not settled are no longer unpacked, so each check opens more.

Once imports shared the table (16dc7cfc), the same season was worse in all three runs. With no job running, inserts' 99th percentile was 0.19 to 0.35 s against 0.07 to 0.18. Beside the expiry it was 2 to 17 s against 0.2.
The index had not ended after 14 to 20 s, when the client was stopped, against 3.6 to 5.0 s. Three seconds of one node's profile during the build had 18 to 21 CPU s: applying log entries took 3.7 to 4.7,
merges 1.2 to 5.0, batches' checks of keys 0.9 to 3.0 and union filters 0.5 to 1.6. The build's own scan got 1.5 at most. So the machine is full of the batches' work and their upkeep, which 0.5.0 put off until after the build,
and bulk work rests while statements are late. Small imports have since gone through the logs, and the season has not been run that way on one machine.

Two earlier runs of 0.5.0 are warnings. With nights of 500,000 rows its expiry took 124 s, probably as a transaction and not a job, so the size of a night can change what is measured.
And when the load average was 130 to 200, each of its jobs took 17 to 22 s.

## The upkeep of batches

Three nodes with 24 shards took three batches a second, on a heavily shared machine. Upkeep was a third of their profile: merges 10%, flushes 8%, excises 8%, union filters 3%, and compacting and deleting files 4%.
One node made 14,000 files in 80 s, and wrote 2.5 GB for about 0.3 GB of data. Each merge of a few hundred entries paid for a file, an ingest, a flush and an excise.

- Small merges now go through the memtable, and small runs stay out of union filters (`e10958e5`).
- Reclaiming then took those runs for rewritten pages, and compacted shard after shard. Each such call flushes the memtable into a file for every index, which gave the next round more to do.
  A node compacted 1.1 GB in four minutes. While batches come, Pebble is now left to compact by itself (`a76a47c5`).

A later, shorter season with 12 shards and larger nights is no like comparison. In it, flushes took 2.7% of the profile, compactions 2.1%, reclaiming 0.3% and small merges 4.6%, and a node made 1,500 files.

## On a fleet

329e8067 ran on 24 one-core nodes and three one-core metas, with four nights of 90 million rows, five batches a second, and 250 reads and 250 writes a second. **It did not end in 400 s.**
The elected meta's core was full ten seconds after the first batch, and stayed so while the nodes were half idle. The night took 64 s, against 15 alone, and its corrections 91.
Of 450 batches, about 150 were published in that time. The final checks were not reached.

Six nodes on one machine showed the same at 25 batches a second. Each waiter tried again at every change of the fence, and each try read the whole queue. So a backlog fed itself.
A waiter now rests for 40 ms for each one ahead of it, past the first two. In one run of each, on a busy machine, the meta's CPU fell from 2.9 cores to 1.35,
and all 400 batches were published in 49 s, where 164 had not been when the earlier run was stopped at 60 s.

That only damps the collapse, and has not been run on a fleet. The queue still drains at about ten batches a second, since a transition makes a call for each key that it reads,
and starts again whenever another job has written one. The next step is to serve those reads from the node's copy of the catalog, or to run the transitions on the meta, one after the other.

[What a batch costs](what-a-batch-costs.md) has what was done about both, and the later runs.
