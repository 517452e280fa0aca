# Fresh pages on a fleet's machines

## The problem

A night's process takes 2,600 ns a row on 400 one-core machines, and 900 to 1,500 on a large machine with nodes of one thread and shards of the same size.
There the profile is flat, as [before](the-price-of-a-bit.md). So the question was what only the fleet pays for. These are ns a row, from 11 of its nodes (7a341146) and from three on one machine.

| | One machine, third night | The fleet, second night | The least found, for this one table |
|---|--:|--:|--:|
| Reading, converting and partitioning | 466 | 480 | 391 |
| Gathering, sorting and making pages | about 395 | about 640 | 311 |
| The builder's writes | 13 | 177 | 39, with the replicas' |
| Reading back | 216 | 249 | 96 |
| Checking keys | 98 | 110 | Not done |
| All | 1,519 | 2,600 | 939 |

The first and last columns are from one busy Intel machine, whose runs differ by half. The last is a prototype that has no Raft, TLS records or other types.

The fleet's virtual machines give free memory back to their host. A page that comes back costs about 3.7 ns a byte, or twenty times the copy into it, be it
of the page cache or of the heap. The large machine has the same mechanism, but its other work kept free pages warm: 2 GB were written at 0.2 ns a byte.
That is why no local profile had shown it. Garbage counts too, since the collector seldom runs while a job's buffers keep its goal high.

## Kept

| Change | Commit | By itself |
|---|---|---|
| A builder holds its file in buffers that pass from build to build, and writes it past the page cache | 2da8e3de | Fresh pages under the builder's writes took 1.18 s in a profile of 12 such machines, and now 0.31. |
| The hash before the publication reads past that cache too | 6e2ad027 | Without it, that step rose from 0.2 s to 0.8. |
| The check of keys reads earlier nights from their files, and not into the block cache | ce7ade90 | 32 MB less fresh heap for a node and night. Its faults took 0.21 s in that profile, and now 0.03. |
| A sort passes its lists of parts and sources on | c535f273 | `BenchmarkNode` allocates 8 to 9 MB less for a shard. Its time is within the noise. |
| A fleet's task is sealed as one segment | e9758e5c | By calculation, a task of 32 MiB gives half as many parts. Not timed. |
| Small parts pause every 32 KiB, and not each | db694b75 | Those pauses were 31 ns on the fleet. |
| A bucket's chunk is prefetched when it is begun | c8e0ebe7 | Filing a row: 26.7 and 25.6 ns, then 14.5 and 16.0 |

In all, faults and fresh pages fell from 2.8 s to 1.5 there, with the first and third of these. The first profile has about two nights. The second is shorter, and is scaled by the read-back's time.
No stored byte changed.

On 400 machines (ec10f69d) the process then took 7.4 to 7.9 s of a later night, against 9.8 to 10.5, and its calls to the kernel 1.7 to 1.9 s against 3.0. The hash before the publication took 0.3 s against 1.0.
That fleet had other changes too, and other machines, of which some had AVX-512. In ns a row, the builder's cached writes fell from 165 to 28, surveying a sort's parts from 47 to 16, and handing them over from 45 to 14.

### What a held file costs

- Up to 64 MiB outside Go's heap, which is under 2% of `--memory`. Nodes below about 1 GiB hold nothing. What finds no buffer goes through the page cache, as before.
- The first reader of a night's rows goes to the disk on all three replicas, and not on two.
- With three nodes on 32 cores, publishing took 0.11 to 0.16 s where it took 0.04 to 0.05, and a second night of 20 million rows 1.96, 2.04 and 2.06 s against 1.96, 1.87 and 1.99 (in turn, with real MD5 ETags).
  All builds run at once there, so no buffer is used twice. A replica therefore holds files only if it owns four shards for each core. That rule was not timed again.
- Files that the check of keys will read stay in the cache: those of unique indexes, and rows whose key is not one number. If such numbers lie among the table's, the check reads the rows from the disk.
- Reading from the block cache was quicker while that had the blocks: `BenchmarkConflicts` takes 83 and 92 ns a key against three nights, where it took 71 and 76.

The read-back now reads the buffers that are hashed, written and sent. It used to read the page cache, and so never the device. The device is read before the publication, which is new for the builder's copy.
A held file gets its name only once the disk has it. Nobody waits for that but this node's own replica, which would otherwise fetch the file.

## A stall on Intel's cores

The local machine was the first Intel one to be profiled, and AVX-512 made it slower. Every kernel that fetches eight cells stored their places as 64 bytes and loaded them singly,
and such a core forwards no load from the upper half of that store. They are now stored as 32 bytes (4e28fb54). These are ns for a cell, as the best of 3,000.

| | Before | After | Without AVX-512 |
|---|--:|--:|--:|
| Hash of 36 bytes | 10.6 | 3.8 | 4.3 |
| Digest of 24 bytes | 5.3 | 2.2 to 2.8 | 1.7 |
| Reading digits | 2.9 | 0.9 | 1.3 |

That is about 100 ns of a row's 1,500. The machines of the first fleet had no AVX-512, and gain nothing.

## What failed

| Tried | Result |
|---|---|
| The held file alone | Its process took 1.2 s less, and the night as long. The hash before the publication then drew the files into the cache, while the whole fleet waited. |
| Freeing `VPMULLQ` from its last result, which I took for the stall | 3.80 ns against 3.79 |
| Prefetching the parts that a pull sends | 6.5 to 11.5 ns against 8.7 to 12.5 |
| Prefetching a segment before its records are placed | 45.5 and 46.3 ns against 45.6 and 47.2 |

Dropping each file from the cache once it is sent was not built. The host may take the pages back before the next build needs them, and the first builds would gain nothing.

## What the fixes since 0.8.0 cost

6e1913a7 and 7a341146 were profiled on nights of 300 and of 20,000 files. The large files took 1,147 and 1,030 ns a row, and the small ones 5,710 and 5,840, with no new function to speak of.
The 10-bit filters add about 10 ns for each night without a union, [as was known](the-price-of-a-bit.md#what-the-smaller-filters-cost).

A piece of a cut object fetches again what it has read of its neighbour's bytes. That is 63 requests for a file of 190 MB, where 0.8.0 made 44, and its tasks took 1.13 and 1.21 s against 1.22 and 1.24.
It stays: it is the check of those bytes, and a night's files are seldom cut.

## What stands in the way

- **A first night** on the fleet took 35 s, and the second 29. It touches about 350 MB for its outputs and its inbox, which later nights find in the pool if they come within two minutes.
  Outputs must stay until the job ends, or a lost builder would cost every task.
- **The rest is flat.** On the fleet no loop of ours took over 41 ns. The cipher takes 110, the copies around it about 70, and Go's scheduler 110.
- [Packets](the-price-of-a-packet.md) cost as much as the whole process.
