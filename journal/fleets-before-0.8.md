# The fleets before 0.8.0

Each question was written down before its fleet ran. Every fleet had 96 one-core nodes in three zones, a one-core store for each two of them, and nights of 360 million rows in 19,200 files.
Fleets differ by up to 1.6 times, so only figures of one fleet compare.

## Where does the night go, now that each file is read once?

On 32 cores no node has a tunnel on its only core, and the coordinator has cores to spare. So only a fleet can say how far the night is from its floor,
in which seconds the nodes idle, and what two shards a node cost against eight.

The floor was 15.8 s. Each row is a new cluster on the same machines, in this order. Sums and CHECK TABLE passed for the first two nights of each.

| | Nights, s | Their CPU s | Index on two nights, s | CHECK TABLE, s |
|---|---|---|--:|--:|
| `c056199a` | 28.5, 34.8, 24.6; 28.1 in 80,000 files | 1,050, 995 | 16.3 | 19.4 |
| The same with two shards a node | 28.1, 28.9 | 862, 818 | 17.6 | 18.8 |
| 0.7.0 | 29.9, 29.4 | 868, 868 | 17.7 | 20.0 |

My guess was that reading each file once had brought back 0.6.0's 1.8 floors and a clear lead over 0.7.0. The best night took 1.56 floors, but the worst 2.2, and the processes used more CPU than 0.7.0's.

A worker was busy for 21 to 22 s, of which its process had 9 to 10. The rest went to the tunnel and the hypervisor. It idled at the start, for 1 to 1.5 s between tasks and builds, and for 2.5 to 4 s behind the slowest machine's last build.
Hashing the staged files again before the publication took 1 to 6 s, with all but the slowest machine idle. Entering 80,000 files in the ledger took the coordinator 13.5 s, which was longer than the builds.

## Do the idle seconds go?

Work lists, overtaking slow machines early, and a ledger that helpers write each aim at one of those gaps. One machine has no slow machines and no busy coordinator, so it cannot say what they gain.

The floor was 11.8 s, and the nights had 80,000 files. The first row met cold machines. The sums were right.

| In this order | Nights, s |
|---|---|
| All three (`cf652c79`) | 25.5, 23.6, 24.3 |
| And the shuffle's last round beside the last tasks (`0d42f9e1`) | 22.7, 21.0, 21.5 |
| None of them (`c056199a`) | 22.9, 22.1, 22.8 |

They gain a second, for 1.8 floors. A worker is busy for 17 s and idles for 3.5, against 4.6. So even with no idle time the night would take 1.45 floors.

## Does the table stay live?

Ticks and admission were built against counts on the virtual clock. A tick waits for the slowest of 96 machines, and each message costs a tunnel, so only a fleet can give the batches' 99th percentile.
The question is what that is in a busy hour and at rush hour, each with a quarter of the statements, and what fills first.

The busy hour ran at `2ad3b7c6`, with five batches, 500 reads and 500 writes a second. Nothing was refused, and the sums and CHECK TABLE passed. A night alone took 17.9 and 17.5 s. No floor was run.

| | The job, s | 99% of batches, s | Of reads, ms | Of inserts, ms |
|---|--:|--:|--:|--:|
| No job | | 1.7 | 67 | 124 |
| The night | 27.1 | 9.1 | 421 | 475 |
| Corrections | 13.3 | 4.0 | 121 | 194 |
| The expiry, before retirement | 16.6 | 3.9 | 145 | 250 |
| The index | 25.1 | 4.4 | 124 | 214 |

Beside the night a tick took 1 to 3 s, of which more than half went to assembling its members' rows on the loader's one core.

**The rush hour failed** (`054fe97f`, with 50 batches, 2,500 reads and 1,250 writes a second). The night took 39 s and its corrections 36. Ticks of 50 batches then took 3 s, and batches that had waited became jobs.
Admission let that backlog grow to 2,000. The expiry waited 151 s for the earlier batches that replace rows, and then took 4.1 s. I stopped the run there, so no sum was checked.

## Do more loaders carry the rush hour?

`ee312ad1` gives a table up to three loaders, refuses what they cannot take, and holds a small node's bulk work back for a tick. Both causes showed only on one-core machines.
The questions are whether the rush hour now ends with right sums while a zone is killed and a node and the elected meta restart, what the retired expiry takes, and how far the night is from the floor and from 0.7.0.

**They do not.** At rush hour the night took 69 s and its corrections 109 s, and 3,500 batches were waiting as jobs when I stopped the run. That is worse than with one loader, though on machines a fifth slower.
Batches still become jobs once they have waited, and nothing bounds those for the whole cluster. The faults were therefore tried in the busy hour. The floor was 12.7 s, and each column is one new cluster.

| s, with 99% of batches in brackets | `ee312ad1` | 0.7.0, afterwards |
|---|--:|--:|
| Nights alone | 21.3, 21.8; 25.3, 21.8 | 28.9, 26.1 |
| No job | (2.5) | (3.2) |
| The night | 33.7 (7.1) | 38.1 (8.8) |
| Corrections | 21.2 (4.3) | 16.0 (4.5) |
| The expiry | 7.3 (3.6) | 157 (9.8) |
| The index | 86 with the faults (44) | 50 with none, and with few batches left (4.8) |

The first two nights are the rush hour's cluster's. 35 of 0.7.0's batches failed as bad input, probably because I had cut short the writing of their files on one machine. I stopped that run before its sums.

A zone was killed as the index build began, and came back after 45 s. A node restarted at 15 s, and the elected meta at 30 s. The cluster did not stall, no batch failed, and the sums and CHECK TABLE passed.
But the slowest read took 18 s, the slowest write 26 s and the slowest batch 45 s, and 30 writes lost their connection. I have not traced those waits.

The corrections are slower than 0.7.0's. The guess that holding bulk work back would bring a tick beside the night down to 2 s was wrong.
