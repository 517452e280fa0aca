# Kernels for a row, and a cliff in the sort

## Problem

The goal was 0.65 of `0592e59`'s CPU for two nights, and 10, 15 and 15 times PostgreSQL for the first night, the second and the index.
**All four were missed.** Two nights take about 0.94 of the CPU, and their wall time has hardly moved.
The stages that were changed lost about 135 ns a row of 1,340. Meanwhile the release added about 45 for the history of files.

## Method

The machine was a Zen 5 with five times more work than cores. Two binaries therefore ran side by side on the same eight cores, each with three nodes, 24 shards
and two nights of 10 million rows, under `perf`. Figures are ns a row, kernel included. Stages that had not changed differed by up to a tenth, so each change is
judged by the functions that it replaces. `GODEBUG=cpu.avx512f=off,cpu.avx512bw=off,cpu.avx512vl=off` stood in for a processor without AVX-512.

## Where a row's time goes

| Stage, mean of two nights | `0592e59` | `e7e6382e` | Prototype | What is left |
|---|--:|--:|--:|---|
| Summing local files | 69 | 39 | | A second read of every byte |
| Opening, reading and cutting | 163 | 136 | 90, with the next | The kernel's copy is 30; a file's header and a task's set-up 30 |
| Converting, and building rows | 81 | 50 | | |
| Digest and partition | 118 | 95 | 133 | |
| Sorting and spelling | 143 | 148 | 72 | Misses of the cache and the TLB are 50 |
| Pages and the builder's file | 113 | 113 | 91 | No function has more than 6 |
| Reading back | 132 | 108 | 52 | Decoding 40, digests 40, keys and filters 30 |
| Checking keys against the store | 23 | 24 | | |
| Sending and receiving | 218 | 221 | 85 | AES is 60, and each byte is copied nine times |
| Raft, the catalog, calls and the history of files | 116 | 152 | | Grows with the files and with time, not with the rows |
| Scheduler and collector | 94 | 93 | 11 | About 60 on a quiet machine |
| Fresh pages | 67 | 63 | | Up to 270 where the host has taken the free ones back |
| Total | 1,337 | 1,243 | 534 | |

The last four rows are 530 ns in which no row is looked at. With them as they are, 0.65 would leave 340 for all the others, which now take 710.

Without `perf`, three such pairs gave 0.96, 0.96 and 0.99 of the CPU with AVX-512, and 0.98, 0.95 and 0.96 without. The first night had nearly all of that gain.

On 32 cores of a Zen 3, whose host often kept them waiting, `bulkhead bench run` gave these, in turn:

| | CPU s, two nights | A, s | B, s | Index, s |
|---|---|---|---|---|
| `0592e59` | 85.9, 85.4, 79.8, 82.4 | 2.73, 2.61, 2.33, 2.56 | 2.43, 2.65, 2.35, 2.47 | 1.17, 1.11, 1.09, 1.04 |
| `56c535b2` | 88.5, 79.6, 76.4, 77.3 | 2.94, 2.40, 2.40, 2.28 | 2.85, 2.25, 2.23, 2.31 | 1.37, 1.33, 1.30, 1.56 |

The index is slower since it is [built in slices](sliced-index-builds.md) and then counted, which alone takes 0.15 s.

**The disk bounds the wall time.** On a quiet host of that kind, the first byte is written 0.6 to 0.7 s after the statement, and the disk then takes 2.65 GB at about 2.5 GB/s.
It works alone for 0.2 to 0.4 s, and the checks after it take 0.15 to 0.25. Ten times PostgreSQL would be 1.3 s, which no saving of CPU can give while three copies share that disk.

## What each change gains

| Change | Before | After |
|---|--:|--:|
| Buffers of the reader, the sum and the check of keys are recycled (`5ad3dd99`): thousands of page faults in a second night | 161 | 91 |
| Numbers and times are converted four at a time (`2115b6fd`) | 67 | 32 |
| Plain records are cut many at a time (`2115b6fd`): all of reading a window | 135 | 111 |
| Their marks are listed in a loop of their own (`629e826f`) | 30 | 25 |
| The check spells text as keys in assembly (`2115b6fd`) | 12 | 3 |
| Bounds of integers are found as doubles, with AVX2 (`2115b6fd`) | 17 | 12 |
| Cells of one length are digested in their own loop, without AVX-512 (`640491cd`) | 30 | 25 |
| With AVX-512: digests (`3f9d7003`) | 50 | 30 |
| Hashes of keys (`d5089ca1`) | 22 | 12 |
| Bounds, packing, unpacking and reading digits (`d5089ca1`) | 47 | 29 |
| Ranks of text (`d5089ca1`) | 9 | 3 |
| Looking up words (`11475131`) | 31 | 23 |

No check was dropped, and every digest and stored byte is as it was. The read-back still reads the file.

## A cliff that only fleets showed

A profile from 24 machines had 15% of its loading in `spellForeign` and `rankLiterals`, which one machine never ran. A writer takes a column's shape from its first batch.
That may be three rows, as at the start of a slice, and a key whose parts differ in shape was sorted as text, for the whole shard. The more writers, the surer that is.
Such parts are now written again in the usual shape (`40322e72`). The fleet has not been run since.

| 470,000 keys, ns each | Before | After |
|---|---|---|
| One writer saw three | 332, 371, 364 | 31, 27, 20 |
| Rows from 1,200 codebooks, which are now decoded once for a node's eight shards | 133, 136, 139 | 125, 115, 102 |
| `BenchmarkSortText/random`: a word's text is fetched only if it may repeat | 286, 202, 214 | 217, 158, 170 |

One key of another pattern still sends its whole shard down the slow way. So do keys that have no pattern.

## Other shapes

One run of each beside `0592e59`, at `40322e72` and without AVX-512, in CPU seconds for two small nights. All were checked. No shape's nights are slower, and several gain nothing. The index took 0.1 to 0.5 s more in each.

| | Text key | UUID | Composite | Long prefix | Collated | Free text | Wide | Gzip | Parquet | TSV | Two files |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `0592e59` | 5.2 | 6.4 | 5.1 | 9.0 | 4.4 | 33.5 | 4.7 | 5.8 | 6.0 | 5.2 | 5.3 |
| Now | 5.0 | 6.1 | 4.7 | 8.1 | 4.3 | 33.2 | 4.4 | 5.5 | 6.0 | 5.2 | 4.9 |

## What lost

| Tried | Result |
|---|---|
| Cutting and converting with AVX-512 only (`b5ece0c7`, `2e9ec051`) | 17 ns faster than AVX2 on Zen 5. But the first quiet machine was without it, and took 1.06 of `0592e59`'s CPU. One version serves both. |
| Turning eight records round in registers, to store or fetch each whole (`11475131`) | 46 ns against 42. It has a quarter of the instructions, but those loops wait for memory. |
| Prefetching the sort's next bucket during this one | 30 against 29. |
| Chunks of 256 records in a bucket, not 64 | About 5 less, for up to a quarter more memory. |
| `GOGC=25`, so that garbage finds used pages | Half the faults in a second night, and 3 to 10% more CPU. |
| Growing a call's stack once, at its start | 3 less, for a larger stack on every call. |

The wrong guess was that instructions held most of the time, so that a quarter of them would take a quarter of it. The kernels ran about twice as fast alone, and less than that in place.

## Next to try

[The next round](whole-system-profile.md) took these up.

- Sum a local file in the task that reads it. That is 39 ns, and 0.1 s before any task starts.
- Seal whole frames with one call of AES-GCM, in place. `crypto/tls` forces four of the nine copies.
- Make the SQL engine's session only for a task that evaluates something: 8 ns with tasks of 40,000 rows.
- Check keys against the store while the disk is still writing.
