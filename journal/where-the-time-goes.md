# Where the time goes

`bulkhead bench timeline` makes these tables from the nodes' logs. Each node samples the kernel's account of its processor four times a second, with its own process's share and the job's waits.
Phases overlap. Machines have one core and 4 GiB, their network is a tunnel on that core, and their speeds differ by up to two times. Only figures of one fleet compare.

## The night at full size

The question, written down first: the main job had not run on 400 machines since 0.6.0. How far is it from its limit, which phase has the tail, and do machines compute, send or wait?

`466d64c3` loaded 1.5 billion rows from 80,000 files into 400 nodes in three zones. No more than 500 machines could be had, so 80 three-core stores served the files, in place of 200 with one core.

**The limit** is the time in which the same machines only move a night's bytes, all at once: each downloads its 488 MB, sends 45 bytes a row to the others and 45 to each of two replicas, and syncs three copies.
The median machine took **11.7 s** and was busy for 10.7 of them. 90% had finished at 13.7 s, and the last at 19.4.

**The nights** took 42.3, 25.5, 24.7, 23.0 and 22.5 s, which is **1.9 to 2.2 limits** after the first. That one met cold machines: listing took 6.8 s, and two nodes were so slow that their tasks ran again. This is the third:

| Finished, s from the start | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|
| Listing (the coordinator) | | | 3.0 | |
| Reading and encoding files | 10.6 | 11.4 | 12.4 | 0.9 |
| Pulling entries from the others | 11.8 | 12.2 | 12.4 | 0.2 |
| Entering the files in the ledger (the coordinator) | | | 19.5 | |
| Sorting and writing shards | 21.9 | 22.7 | 23.5 | 0.8 |
| Reading back and copying to replicas | 22.1 | 22.8 | 23.6 | 0.8 |
| Checking keys | 21.9 | 22.9 | 23.7 | 0.8 |
| Hashing again and publishing (the coordinator) | | | 24.4 | |

| A worker's mean, until 90% had finished at 23.1 s | s | Share |
|---|--:|--:|
| Computing, with TLS | 5.5 | 24% |
| Sending and writing: its own calls to the kernel | 1.8 | 8% |
| Sending: the rest of the machine, mostly the tunnel | 8.0 | 35% |
| Stolen by the hypervisor | 3.7 | 16% |
| Waiting for the disk | 0.0 | 0% |
| Waiting for its first order | 0.5 | 2% |
| Waiting for input files | 1.4 | 6% |
| Waiting for other nodes' data | 0.5 | 2% |
| Waiting for more work, or for others to finish | 1.6 | 7% |

**Why the last were last.** The last tenth had as much work as the others (8.2 builds each), and lost 4.2 s to the hypervisor against 3.6, so they were slightly slower machines.
The very last had more work: it built 10 shards, and checked the keys of 18 against 8, for replicas that others had built. No fault played a part.

So the machines are busy, and the tail is short. Moving bytes takes half of a machine's time. The tunnel took 6.0 s among 96 machines and 8.0 among 400, for nearly the same bytes.
22% of builds ran on a guest, which pulls the shard's entries a second time and takes 1.5 s against 1.1.

### Single requests

The same fleet then played a busy hour: five batches, 2,000 reads and 2,000 writes a second. During the index build a zone was killed for 45 s, a node restarted at 15 s, and the elected meta at 30 s.
No request failed, and the sums and CHECK TABLE passed. The slowest statement took 5.5 s, beside the night. The slowest batch took 30 s, beside the faults.

| Beside | Its seconds | Batches, s: typical, slowest 1% | Reads, ms | Inserts, ms |
|---|--:|--:|--:|--:|
| No job | | 1.4, 2.9 | 13, 150 | 33, 213 |
| The night | 35.6 | 4.6, 13.4 | 33, 205 | 86, 387 |
| Corrections | 25.5 | 2.4, 5.1 | 13, 83 | 33, 199 |
| The expiry | 11.7 | 2.8, 6.6 | 16, 113 | 38, 253 |
| The index, with the faults | 57.7 | 5.2, 17.0 | 17, 384 | 44, 605 |

## On 96 machines

**What fills a node at rush hour, and what does a statement wait for when a zone is lost?** The last fleet had shown both faults, but left no profile.
At `466d64c3` the night took 59 s at rush hour, and I stopped the run once it had its profiles. In a busy hour, with the faults above played twice, no statement waited over 4.3 s, so the earlier 26 s did not come back.
[Waits beside a lost zone](waits-beside-a-lost-zone.md) has what was found on one machine.

**Do batches that their gateways route carry the rush hour?** `d54634c5` did worse than any build before it. The night took 84 s and its corrections 223. 6,306 of 9,000 batches failed, as did 470,000 reads. No sum was checked.

**Do the first savings in packets, filters and passes show on 96 machines?** Not in the night. `6a8a99e6` took 22.6, 24.7 and 22.2 s, and `466d64c3` then took 21.1, 23.0 and 22.3 on the same machines.
The index on three nights took 15.5 s against 16.8, and CHECK TABLE 9.1 against 12.6.

## At full size again

The questions, written down first. Relays for the coordinator's calls, fewer packets in the shuffle and routed batches all aim at costs that grow with the fleet, and 96 machines showed no gain in the night.
What do they gain on 400, against 0.7.0 on the same machines? Does the expiry reach 2 s, and what becomes of the rush hour, which has never run there?

These machines were slower than the first 400, and more uneven. `466d64c3` ran on them as the control, in place of 0.7.0, and the rush hour was left out, since the busy hour already went badly.
The limit could not be measured: my first try gave it too little time to connect, and in the second every machine waited 21 s or more, probably for the slowest. The median one was busy for 13.5 s, against 10.7 in the first fleet.

| In this order, each a new cluster | Nights alone, s |
|---|---|
| `fc5a61a0` | 35.7 (cold), 29.2 (profiled), 27.1, 27.2 |
| `466d64c3` | 32.1, 29.4, 30.0 |
| `fc5a61a0` | 37.8, **64.9** |
| `466d64c3` | 30.9, 34.8 |

So the best nights gained 2 s, and the worst lost 30. In that one, two slow workers' tasks ran again, and then another node took the job over, with no fault. This is the third night of the first row:

| Finished, s from the start | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|
| Listing (the coordinator) | | | 2.2 | |
| Reading and encoding files | 12.3 | 13.2 | 14.1 | 0.9 |
| Pulling entries from the others | 12.9 | 13.9 | 14.8 | 0.9 |
| Entering the files in the ledger (the coordinator) | | | 22.0 | |
| Sorting and writing shards | 24.7 | 25.5 | 26.3 | 0.9 |
| Reading back and copying to replicas | 24.8 | 25.6 | 26.4 | 0.8 |
| Checking keys | 24.7 | 25.6 | 26.4 | 0.8 |
| Hashing again and publishing (the coordinator) | | | 26.9 | |

Until 90% had finished at 25.8 s, a worker computed for 5.8 s (23%), was in its calls to the kernel for 2.0 (8%) and in the tunnel for 9.4 (36%), and lost 3.9 to the hypervisor (15%).
It waited 0.6 s for its first order, 2.3 for files, 0.2 for other nodes' data, 1.7 for more work, and none for the disk. The last tenth were last for more work: 8.7 builds against 8.1, and 15 for the very last, a quick machine.

### The busy hour

The last two rows went on with a busy hour and the same faults. The sums and CHECK TABLE passed in both. One update timed out after a minute with `fc5a61a0`, and nothing else failed.

| `fc5a61a0`, and the control in brackets | Its seconds | Batches, s: typical, slowest 1% | Reads, ms | Slowest statement, s |
|---|--:|--:|--:|--:|
| No job | | 2.4, 3.4 (2.3, 5.3) | 121, 727 (14, 190) | 2.6 (2.4) |
| The night | 41.5 (50.6) | 10.1, 21.2 (5.2, 14.0) | 134, 1,355 (19, 194) | 60 (3.4) |
| Corrections | 30.1 (35.0) | 3.7, 10.4 (4.2, 8.3) | 108, 414 (14, 133) | 47 (2.8) |
| The expiry | 8.0 (13.1) | 5.0, 64.8 (4.1, 7.4) | 76, 256 (12, 104) | 23 (1.5) |
| The index, with the faults | 86.5 (80.7) | 23.0, 69.4 (6.3, 15.9) | 40, 3,448 (18, 452) | 56 (6.4) |

**The jobs were faster, and statements and batches were far slower.** Each is one run, so it cannot say whether the code or the machines are to blame. The logs show two things:

- **The elected meta answered slowly.** A tick's first call to it took 55 to 200 ms, against 6 to 90 in the control. It took 8 to 50 once the faults had made another meta the elected one, with the same code and traffic.
  The first one's machine had lost five times as much to the hypervisor as the second's, though it had also been elected for longer. But the control had it too, seven minutes later. No profile of it was taken.
- **The 400th node was one of the slowest machines.** Three zones leave that node over, so it shares shards with about 30 others, where the rest share with two. It had no idle time, and lost over a quarter to the hypervisor.
  With a zone away each of its shards needed it. Some then served nothing until the zone was back, and a tick waited 29 s. The control gave that place to another machine.

[The slow fleet](the-slow-fleet.md) has what was found afterwards.

## What stands in the way

[Thirty nights](thirty-nights.md) has the last run at full size, and what its rush hour adds to this list.

- **The night.** In the first fleet a worker is busy for 19 s, where 1.25 limits are 14.6. Moving the bytes is 10.7 of that even for a program that computes nothing, and computing adds 5.5.
  So no schedule can reach the goal: it takes fewer bytes or less computing, and almost no idle time besides. [The price of a bit](the-price-of-a-bit.md) found 3%.
  The other 3 busy seconds are probably the messages and guests' pulls of a large fleet. Waits and the tail add 5.4.
- **Slow machines.** Giving up a slow worker's output or a slow coordinator can cost far more than waiting would: see the night of 64.9 s.
- **Batches.** A tick waits for the leader of every shard, and so for the slowest machine, whose core the night's streams fill. See [relays](relays.md).
- **The expiry** took 2.1 s on 96 machines and 8.0 on 400. There a worker was busy for 1.5 s of the first 4.6 that were recorded, and had no order for 3.1. So it is the coordination that must change.
