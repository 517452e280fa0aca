# Where a night's seconds go on 6 and 96 machines

## Questions

Loopback has no tunnel and no hypervisor's share, and 32 cores have no slowest machine. Each question was written down before its fleet ran.

1. On large machines, how long is a floor that fills the link, and how far is the night from it?
2. What does the kernel do for 6 s on a one-core machine, and how much of that does the floor do too?
3. In which seconds do 96 machines idle, and which of those grow with the fleet?
4. What does each change that followed gain by itself?

## Large machines are held by their link

Six nodes of eight cores had a four-core store each, and nights of 80 million rows (3ddbd9a1).

| Copies of the floor's program on each node | 1 | 4 | 8 |
|---|--:|--:|--:|
| Median node, s | 9.9 | 9.1 | 10.2 |
| Fastest and slowest | 9.1, 12.7 | 7.9, 15.6 | 7.5, 49.0 |

The guess was that the floor was half idle for lack of streams. Eight times as many change nothing: a machine takes in about 310 MB/s, whatever its cores.
The disk writes 1.1 GB/s or more past the cache. The nights took 13.0, 13.2 and 12.0 s, or 1.3 to 1.45 times the best of these floors.

## On one core the gap is user code

Six one-core nodes had a floor of 8.1 s, and nights of 15.1, 14.9 and 15.2 s. These are seconds of one node, from a whole-system profile.

| | The floor | A night |
|---|--:|--:|
| The program's own code | 0.8 | 5.3 |
| Its page faults | 0 | 0.5 |
| Its other kernel time | 1.7 | 1.8 |
| The tunnel and kernel threads | 2.4 | 2.6 |
| The rest: stolen and idle | 3.2 | 4.8 |

So the kernel's time is nearly all the floor's too. Only [cheaper rows](cpu-per-row.md) can close most of the gap.

## 96 machines

Each step of each unit wrote a trace line. Nights of 360 million rows took 20.6, 19.2 and 20.7 s, the last with 80,000 files and not 19,200. No floor was run on that fleet.

- **The coordinator's core was full while tasks ran.** A call costs it 0.6 to 0.8 ms, mostly in the tunnel. There were 8,000 tasks, because each page of the listing was cut as it came, with a size guessed from the pages so far.
- **Guests built a fifth of the shards.** Only idle machines collected while tasks ran. The busy ones began their first build up to 3 s behind, and then lost shards whose entries they had just collected.
- **A machine's speed cannot be foretold.** Its number of builds correlated by 0.3 to 0.5 with that of the night before, and by 0.4 at most with its rows or rows for each CPU second in the same night's tasks.
  So dealing shards by speed was not built.

On a second fleet, whose floor was 10.4 s, each row ran three times in turn into a new table. Each has the changes above it, except the last. The job's own verification was the only check.

| | Night, s | Tasks | Guests' builds | |
|---|---|--:|--:|---|
| Before | 19.6, 18.4, 18.5 | 8,010 | 167 to 195 | |
| Few early tasks, from the first page on (537247e1, 939709b8) | 18.5, 18.0, 17.9 | 3,700 | 178 to 189 | Kept |
| Guests ask the owner (cf9bb809) | 19.4, 17.9, 17.7 | | 181 to 198 | Kept only for smaller pulls |
| Busy machines collect too, in rounds three times as large (b1a897c4) | 18.2, 17.3, 18.0 | | 137 to 147 | Kept |
| No machine collects while tasks run | 18.9, 18.6, 19.0 | | 208 to 233 | Dropped |

The last two also fetched up to 1 MiB from a source for all of a node's shards at once, and not 256 KiB. That was not kept.

Asking the owner gained nothing here. A guest's 96 pulls of 220 KB took 0.35 s, and one from the busy owner 0.43 s. It now applies below 128 KiB a pull, as on 400 machines or in a slice of an index.

Larger tasks cost something too: one of them on a slow machine kept the others idle for 0.5 to 1.0 s. An idle machine now repeats a task that has taken longer than the fleet usually needs (73a434e8).
With that, short tasks matter less (c254e5ba). They are now a third of a task and not a quarter, and their test follows the new sizes. These are from [the model](idle-ends-of-a-night.md#the-model) of 399 machines:

| | Calls | Seconds lost | With lapses |
|---|--:|--:|--:|
| Before | 9,960 | 0.39 | 1.15 |
| Trailing tasks are repeated | 10,370 | 0.39 | 0.66 |
| **And a twelfth of the input is in short tasks, not a sixth** | 8,220 | 0.45 | 0.67 |
| Or tasks twice as large | 5,350 | 0.61 | 1.13 |

## Not built

- **Tasks that shrink steadily** (guided self-scheduling). With three at once on a node and machines that differ by two times, it needs 18 tasks a node where there are 20.
- **Sending the recipe once.** Encoding requests is 8% of the coordinator's time while tasks run, and the files' names are part of that.
- **A shorter end of the build.** The median machine still idles for 1 s there, which is one build. Only [smaller units](idle-ends-of-a-night.md#not-built) would cut it.

## On 24 machines

Calls cost a tunnelled machine ten times what they cost on loopback. So the next question is whether a season now keeps its pace on 24 machines, and what the cheaper rows gain there against 0.5.0.

The floor was 9.1 s. Each row is a new cluster on the same machines, in this order. Sums and CHECK TABLE passed.

| | Nights, s | A node's idle seconds | Index, s | CHECK TABLE, s |
|---|---|---|--:|--:|
| 0.5.0 | 18.2, 16.8, 17.4 | 1.9 to 2.3 | 10.6 | 11.4 |
| 54d19435 | 16.3, 16.0, 16.5 | 1.1 to 1.4 | 9.2 | 7.7 |
| The same, in three zones | 16.0, 15.7, 15.9 | | | |

The last cluster went on to a season with five batches and 500 statements a second, all sent through eight nodes. It ended with right answers, but the night took 114 s, 99% of batches 82 s,
and 1,068 writes ran out of their minute. Those eight nodes were never idle. The others idled for a quarter of the time, while [their rests](statements-on-a-fleet.md) left the night 12% of a core.
CHECK TABLE then took 77 s.

Only such machines stand still for a hypervisor. So the next questions are how short the rests may be there, and how a season does when its clients use all nodes.

Each row is a new cluster of 320ae304 on another 24 machines, with 500 statements a second through eight nodes. The first cluster also met cold machines: its night alone took 17.3 s, and the others' 14.3 and 14.6.

| Bulk work runs for at least | Two nights beside the statements, s | Their inserts' p99, ms | Index, s |
|---|---|---|--:|
| 15% of the time, as before | 30.1, 29.9 | 303, 295 | 17.9 |
| **55%** | 24.8, 25.0 | 315, 313 | 16.2 |
| All of it | 21.9, 22.0 | 362, 425 | 14.0 |

Some rest stays, since an earlier fleet had inserts of 9 s without any. With no job at all the p99 was 190 to 450 ms here, so no setting reaches the goal of 50.
The night takes 1.7 times as long beside the statements, against a goal of 1.3. They take two fifths of these machines by themselves.

The season's first three nights took 14.3, 13.8 and 14.4 s. With its clients on all 24 nodes and rests as above, the fourth took 93 s, 99% of batches 46 s, and 191 writes ran out of their minute. The answers were right.
The batches and statements alone kept the machines 95% busy, so this fleet is too small for those rates. A batch costs each node about 0.1 s, since it prepares, checks, links and merges on every shard that it reaches.
Loading all waiting batches as one is what to try next.

## All changes together

Guests ask an owner only among 32 workers or more, and no run with that has had its sums checked. The last question for 96 machines is whether they are right, and how far the night now is from its floor and from 0.5.0.

The floor was 11.3 s. Each row is a new cluster, in this order, and its first night raced an index. Sums and CHECK TABLE passed.

| | Nights, s | A node's user, kernel, stolen and idle seconds in the third | Index, s | CHECK TABLE, s |
|---|---|---|--:|--:|
| e299cab7, in three zones | 22.0, 18.3, 18.7 | 5.6, 7.6, 3.1, 2.4 | 11.7 | 7.7 |
| 0.5.0 | 19.3, 18.9, 20.3 | 6.5, 7.4, 2.9, 3.5 | 12.7 | 12.3 |

The first night on new machines has been 1 to 3 s slower with either release, and here that fell on the new one. The later nights take 1.6 to 1.7 floors, against 0.5.0's 1.7 to 1.8 and a goal of 1.5.
The 7 s above the floor are mostly user code, and then idle time.

That an owner is quicker than the sources below 128 KiB a pull is still only arithmetic. It needs a comparison on 400 machines.
[What else grows with the fleet](one-core-for-400-nodes.md) was counted next.
