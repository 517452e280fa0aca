# A season on a fleet

The release must play `bench season` on 400 machines in three zones, over about 30 nights, and lose a zone meanwhile.

## Nine machines, 30 nights

No node has yet held its share of 30 nights: 15 GB on one core with 4 GiB. Nine such nodes need more disk than one machine here has.
So the first question is whether nights stay flat there, and whether the index, a lost zone, the sums and CHECK TABLE end. Nine is the least that gives each zone several nodes.

That was 940c448c, with one batch and 90 statements a second. A zone was killed 57 s into the index build, and stayed away for 11 minutes. A node and a meta were then killed and restarted in turn.

| | s | 99% of batches, s |
|---|--:|--:|
| Nights 1 to 16 | 14.2 to 18.5, median 14.4 | |
| Nights 17 to 29 | 16.3 to 20.8 | |
| The 30th, beside the traffic | 30 | 1.0 |
| Corrections; expiry | 4.7; 17 | 0.5; 0.8 |
| The index | 699 | 34, and 6 failed for lack of space |

The sums were right, after about 230 s. CHECK TABLE was four fifths done after 218 s, when the machines were given up. Three faults showed that no smaller run had:

- **Flattening compacted the whole store.** Batches' flushes form a chain in L0 of each index. The rule against chains, written for collection, then asked Pebble for one compaction of all runs:
  5 GB from L0 at once, with 14 GB to follow. It filled the disk, failed, and began again. The first guess had been merges after the past was given up; a goroutine dump and the MANIFEST showed otherwise.
  Each chain is now compacted by itself, by naming one key of it, and only if it has room. The largest there held about 120 MB.
- **Replicas moved between equally full disks**, following those dips, while their shards had two copies.
- **The returning zone received several whole replicas at once**, which left it 0.6 GB.

## Batches and statements on 96 machines

Five batches a second filled 24 machines. Each batch also changes a catalog that every node fetches, and every commit now calls the metas. Loopback hides what those calls cost.
So the next question is how the load on the metas and on each node grows from 24 machines to 96, and what that foretells for 400. Small nights will do for it.

At 97b9cc3b, with five batches and 1,000 statements a second and nights of 90 million rows, the season passed its sums and CHECK TABLE with no failed request.
With no job, most nodes were 30% to 50% busy, the elected meta used 0.8 of a core and the others 0.4. So 400 machines need metas of about four cores.

| | s | 99% of batches, s | Of inserts, s |
|---|--:|--:|--:|
| No job | | 1.2 | 0.25 |
| The night, which takes 8.4 s alone | 16.1 | 4.0 | 0.82 |
| Corrections; expiry | 6.4; 8.4 | 2.6; 4.9 | 0.53; 0.79 |
| The index | 16.6 | 2.8 | 0.71 |

A node's profile was flat. Applying the logs took 13%, building batches 11%, and merging them 10%.

## Nine machines again

The three faults have fixes, and long merges now wait for jobs. The question is whether the same season now passes whole, which it must before 400 machines are used.

It passed, at 8ed5dc4f, on machines that were about a fifth slower. The zone was killed 42 s into the build and stayed away for 150 s, with the same two restarts meanwhile.

| | s | 99% of batches, s |
|---|--:|--:|
| Nights 1 to 16 | 16.1 to 18.7 | |
| Nights 17 to 29 | 16.9 to 18.2 | |
| The 30th, beside the traffic | 27 | 1.6 |
| Corrections; expiry | 4.7; 12 | 0.7; 1.3 |
| The index | 271 | 13 |
| The sums; CHECK TABLE | 50; 121 | |

No disk was seen under 3.6 GB free, no replica moved, and all shards were whole within a minute of the zone's return. No node passed 2,731 MiB of its 3,000.
One batch and 84 statements failed, about as many as were sent to the restarted node while it was down. The zone was not away long enough to be rebuilt, so only tests on one machine cover that fix.

## 400 machines

What remains is the full size: whether a night stays flat and within 1.5 floors there, and whether batches stay within 10 s beside an index over 45 billion rows, with the target's 4,000 statements a second.

**The season failed at its third fault.** It ran once, at 4904775f, with metas of eight cores and 96 stores of two. 29 nights took 27 to 46 s, with a median of 30.5, and the 30th was the season, while one lost machine's replicas were being rebuilt.
Repeated with no traffic, the index took 158 s. The sums of the 43.5 billion rows were then right, in 149 s, and CHECK TABLE passed in 262 s.

| s | The job | 99% of batches | Of reads | Of inserts |
|---|--:|--:|--:|--:|
| No job | | 14 | 0.5 | 0.6 |
| The night | 67 | 13 | 0.5 | 0.8 |
| A hundredth of it, sent again | 40 | 29 | 0.3 | 0.6 |
| The oldest night's expiry | 197 | 22 | 0.4 | 0.7 |

- **The floor is doubtful.** Its median was 19.8 s, on cold machines that were busy for 11.5 s of it. A second run gave no figure. By it the median night takes 1.54 floors, and by an earlier fleet's 12.9 s it takes 2.4.
  Release 0.5.0 took 26 to 31 s on that earlier fleet, with a quarter of the shards. So no gain is shown at this size. The build is 17 s of a night, against 9.5 on nine machines.
- **Nights 1 to 17 took 27 to 34 s, and the next twelve 29 to 46.** One machine was lost for good at about the 22nd. Planning and claiming grew from 5 s to 10, though tasks run meanwhile.
- **Batches took a median of 7 s even with no job.** On 96 machines 99% had taken 1.2 s. The merges that the nights had put off were due then.
- **The expiry waited for a few machines**, one for 154 s longer than most. Seven nodes that were profiled meanwhile spent two thirds of their CPU on merges and filters.

| Seconds into the index build | Event | Effect |
|--:|---|---|
| 113 | A zone is killed, with its meta | The slowest inserts take 13 s, and batches up to 29 s |
| 148 | A node restarts | It serves again after 8 s |
| 183 | The elected meta restarts | Another is elected after 11 s. But from here on some statements of every second wait out their minute, and shards say that most replicas do not answer. |
| 233 | The zone starts again | No relief |
| 270 | The stall rule aborts the build, 87 s after the last fault | It keeps its 30%. The benchmark then stops its traffic. |
| By 523 | | Every shard serves again, with no command given |

472 of 2,992 batches failed, and 116,518 of 2.4 million statements. The same faults had passed on nine machines, and on 60 processes.
The logs name a dozen nodes again and again. The guess is that the backlog of the metas' 11 s overloaded them, and that retries and batches that had left their groups kept them so.
No profile or stack was taken in time, so a wait that never ends is not ruled out. The next step is to repeat the meta's restart on 96 machines at these rates, with both.

The benchmark ended before its own checks, so they were made by hand. Four more nodes and a store lost their machines meanwhile, for unknown reasons. When the traffic had ended, no remaining node had passed 2,702 MiB of its 3,000.

- The table had 2,520 batches, as many as were confirmed, and each was whole. The outcomes of 1,995 were still listed: each success was there, and no failure.
- It had 560,882 inserted rows, for 560,801 confirmed inserts and 37,578 with an unknown outcome. They were counted, and not matched one by one.
- The repeated CREATE UNIQUE INDEX went on from 30%, and ended in 158 s.
- The 29 kept nights had 43,500,000,000 rows, with the files' sums of customers and of tracking numbers' checksums. That query took 149 s.
- Their charges were 560,507 cents higher, for 560,436 confirmed updates of a cent and 37,943 with an unknown outcome.
- CHECK TABLE passed in 262 s.
