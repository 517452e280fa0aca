# Loading waiting batches as one

## The problem

[A batch cost about 7 ms for each shard that it reached](what-a-batch-costs.md). Five a second and 500 statements filled [24 one-core machines](a-night-on-96-machines.md#on-24-machines), and batches waited for 46 s.
Each node has eight shards, so a larger fleet is hardly better off.

The model was nodes as processes, each pinned to a core, with batches scaled down to give a shard as few rows as on 3,200 shards. A shard then cost 5.6 ms a batch, and the profile was flat:
merges 15%, building 13%, applying 13%, system calls 13%, flushes and compactions 9%. The roofline is two log entries on three replicas, or about 0.5 ms.

## First, less for each load (d4fb80f7)

Each row adds to the last. Each is one run of 12 s, with six nodes and five batches a second on a crowded machine. The changes within a row were not measured apart.

| For each node and second | CPU, ms | Packets | kB |
|---|--:|--:|--:|
| 93a980fa | 223 | 652 | 683 |
| A node proposes on all its shards under one cork, and the applied prepare stands for two read barriers. The coordinator reads the file, and encloses the rows. | 194 | 323 | 456 |
| An inline run is a list of records and not an SST, and stays out of the shard's header | 150 | 304 | 322 |

On an idle machine with 24 nodes the CPU fell only from 230 to 176 ms, and the packets from 653 to 277. **So a batch that comes alone still costs about 4 ms a shard.**

Reading the code for 400 nodes found more that the model was too small to show. None of it was measured alone.

- Each reader of a batch called every node, as a night's does to open its connections. 100,000 rows had 25 readers, and so 10,000 pulls too.
- A node's copy of the jobs lags by 2 s there. Its upkeep took each unknown job for ended, and asked the metas about it twice for each shard.
- A read of one key asked the metas about every batch that was published and not yet linked.
- A job that lasted 10 s probed each shard with a call of its own.

## Then, fewer loads (7d38bfc1, 6aa593a0)

| Design | Outcome |
|---|---|
| Link a few rows as plain entries, and pack them later | Not built. By arithmetic it breaks even at about ten rows a shard, and without packing the table is three times as large. |
| Link several published batches in one entry | Not built. It saves perhaps 30%, and makes every scan wait for a link. |
| One staged load, whose members are published one by one | Not built. Each entry would carry its member through the sort, and a link would rewrite pages. |
| One member's job stages the others' rows | Not built. After a takeover or a dissolved group, its shards would hold rows that it must not publish. |
| **A hidden job stages all, and one write publishes all** | The shards know nothing of it. A group is a sharer like any other, so rivals, deletions and the fence need no new rule. |

A group decides nothing for a member. At any duplicate, rival or fault it is aborted, and each member goes on alone. So no error message or order of rivals has a second implementation.
The price is that one bad batch costs its companions their saving.

All members' rows get one version, since a version is a revision of the catalog. An undo therefore tells them apart by their ranges of primary keys.
**Batches whose ranges overlap, as with random UUIDs for keys, go alone.** To record each row's member instead would take the catalog about half a byte a row.

Each figure is one run on an idle 32-core machine. The later commit also has other work on statements, merges and builds.

| | 93a980fa | c92562d7 |
|---|---|---|
| 48 nodes on eight cores, batches only: a node's CPU, ms a second | 165, which is all there is | 86 |
| Its packets a second | 520 | 184 |
| Batches published, of about 85 | 23, after up to 12 s | 84, each within 1.3 s. 60 went in 19 groups. |
| 24 nodes on 12 cores, full-size batches and 250 statements a second: a node's CPU with no job | 440 | 258 |
| The season, with nights of 15 million rows | Stopped after about 43 s; a batch had taken 28 s | 31 s; 99% of batches took 1.9 s. 100 of 155 went in 32 groups. |

With a zone of four of 12 nodes frozen for 12 s, on a crowded machine, 99% of that step's batches took 6.8 s, and the slowest 14 s.

## Wrong guesses

- Groups were to form at five batches a second. On idle cores a batch takes 70 ms, meets no other, and goes alone. They form once the cluster is slow or has a long job, which is when they are needed.
- One group at a time was to be enough. With 400 node processes on 28 cores a group took 9 s, a batch waited for two of them, and some ran out of patience.
  That model gives a node a fourteenth of a core, so its times say little. Two groups now overlap, and that run has not been repeated.
- Holders were taken to be in the order of their claim to the lead. After a lost zone, half of the moved shards were built on a follower.

## What is left

- The metas' cost did not fall: the three took 419 ms a second before and 458 after, idling included. A member saves two writes, and a group adds three.
- Claims are written one after another. Where a sync took about 200 ms, five batches a second queued there for 10 s. One write could admit all that wait.
- A member writes its files' history before it applies, where a lone batch does so beside its staging.
- Sorting and packing a few rows still allocates room for full pages, which is a third of all allocation. Pooling that might save 4%.
