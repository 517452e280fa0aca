# Thirty nights

## The questions, written down first

There are 332 core-hours left, and 400 nodes with their stores take 11 a minute, so the target can be played once.

- **A rehearsal on six nodes,** each with its full share of every night: do 30 nights and an index on all of them fit a machine's disk and memory, and how long do the index and the checks take? The answer sizes the run.
- **On 400:** does the thirtieth night cost what the second did? What becomes of the rush hour, and of a zone's loss during it? Are the sums right afterwards, and does CHECK TABLE pass?

## The rehearsal

`d0878a68` on six one-core nodes, with 22.5 million rows a night, one batch a second, and 150 reads and 75 writes a second through two of them. One run.

| Night | 2 to 4 | 5 to 9 | 10 to 14 | 15 to 29 |
|---|--:|--:|--:|--:|
| Seconds | 15.2 to 16.3 | 18.4 to 22.4 | 22.1 to 31.1 | 17.2 to 21.6 |
| A node's own CPU, s | 6.6 to 6.7 | 8.1 to 9.1 | 9.0 to 10.5 | 8.1 to 9.6 |
| Stolen by the hypervisor, s | 1.8 to 2.4 | 2.8 to 4.7 | 3.8 to 8.6 | 2.3 to 4.6 |
| Checking a shard's keys, s | 0.15 to 0.30 | 0.33 to 0.41 | 0.38 to 0.49 | 0.34 to 0.79 |

At the eleventh night I thought that the cost grew without end. It was the host, which took half of one machine for a few minutes.
The node's own cost rises once, by 1.3 times, when the unions of filters begin, and then stays level. The check of keys still grows slowly.

Beside the traffic the last night took 43 s, its corrections 12, the expiry 2.2 and the index on 653 million rows 325. The sums took 47 s and CHECK TABLE 130, and both passed. A node ended with 18 GB on its disk.
So on 400 the index on all thirty nights is the one step that the budget may not cover. The client there has a local patch, by which I can cancel that step and still have the sums checked.

## On 400 machines

`7903a81e` on 400 one-core nodes in three zones, with 80 three-core stores, three four-core metas and an eight-core client. One run. The rush hour had not passed on 96 machines, which should have come first, but the budget covered only one fleet.
**The floor was not measured**, since my command came two seconds too late for its start. Nor was 0.7.0 run on these machines. The hypervisor took 4.6 to 5.2 s of a night, against 3.7 in the fleet whose floor was 11.7 s.

### The nights

Nights 1 to 29, in seconds, back to back:

31.5, 35.0, 29.5, 26.9, 31.7, 27.9, 27.6, 30.7, 31.3, 31.7, 31.8, 27.1, 28.5, 27.9, 27.6, 28.0, 27.7, 28.6, 31.0, 28.5, 29.1, 27.6, 28.8, 30.4, 31.9, 32.5, 39.1, 36.9, 29.7

The median is 29.5. In nights 2, 27 and 28 some files were read again, with no fault. A worker's mean, in seconds, until 90% had finished:

| Night | Half, 90% and the last finished at | Computing | Moving bytes | Stolen | Waiting |
|---|--:|--:|--:|--:|--:|
| 3 | 26.8, 27.8, 28.7 | 6.9 | 10.5 | 5.2 | 5.1 |
| 15 | 24.4, 25.3, 26.6 | 8.0 | 10.2 | 4.6 | 2.4 |
| 29 | 26.8, 27.6, 28.8 | 8.4 | 11.3 | 5.0 | 3.3 |
| 30, at rush hour | 76.4, 79.7, 139.9 | 25.2 | 31.3 | 11.7 | 13.6 |

So **an old table's night takes as long as a new one's**, and computes 1.2 times as much. The last tenth were slightly slower machines. The first meta called nodes slow 12 times, where earlier fleets had [waves of 200](the-slow-fleet.md).

### The rush hour failed

It asked for 50 batches, 10,000 reads and 5,000 writes a second, through 264 nodes. Times run from when a request was due.

| | Sent | Failed | Typical, s | Slowest 1%, s |
|---|--:|--:|--:|--:|
| Batches due in the first 20 s, before any job | 1,000 | 154 | 13 | 166 |
| Reads, likewise | 200,007 | 38,832 | 5.9 | 62 |
| Writes, likewise | 100,002 | 278 | 0.6 | 11 |
| All batches | 8,194 | 4,601 | 117 | 163 |
| All reads | 1,638,775 | 956,611 | 60 | 62 |
| All writes | 819,389 | 2,406 | 0.3 | 28 |

It was past the cluster's peak before the night began. The median node was 68% busy then, and a dozen or more were full, with a fifth to a half of their time stolen.
90% of the workers had finished the night at 80 s, but a few held it open. At 124 s the planned faults began: a zone was killed for 45 s, a second node restarted 15 s into that, and the elected meta at 30 s.
**The night aborted at 144 s,** 99% done, since one shard's majority did not answer. A job waits 40 s for that, so the shard had been failing since before the faults. It left no row. With the traffic stopped and the zone just back, it was sent again and took 52 s.

I do not know the cause. These are the suspects:

- **One row gets a ninth of all reads,** about 1,070 a second, and one core serves it. The client's reads share their connections, so a queue for that row holds up all of them. Writes, which are less skewed, mostly got through.
- **A tick waits for every shard's leader,** and so for the fullest machine.
- **Upkeep was owed.** Twenty-nine nights in 14 minutes leave no time between them. One of two profiled nodes spent a fifth of its process's time on merges.
- **The client** was about four fifths full, counting what was stolen from it. The elected meta used 0.9 of its four cores.

The corrections, the expiry and the index did not run, so [the last work on the expiry](what-a-retirement-costs.md) has no figure on 400.

### The checks

- **CHECK TABLE said OK** on 45 billion rows, in 156 s beside the sums. It warned that 128 of the 9,600 replicas were not compared, because their nodes did not answer it in time.
- **Nights 1 to 28 have exactly their count and three sums.** So has night 29, but for its charge, which is 408,192 cents higher. Each update adds a cent: 408,180 were confirmed, and 1,515 failed with no known outcome.
- **Night 30 and the batches were not compared.** The benchmark had ended with the night, so I ran the sums by hand, cut the output short, and could not fetch the rest before the budget ended. Night 30's job reported all its rows.

## What I would do next

1. Serve a hot row from all its replicas, or refuse its reads early, and give the benchmark's reads separate queues to tell the two apart.
2. Let a tick go on without a shard's overloaded leader, and let a job outwait such a shard when nearly all its work is done.
3. Pass the rush hour on 24 and 96 machines, with the hottest row's rate of the full size, before any larger fleet. I scaled that rate down with the fleet, which hid it.
