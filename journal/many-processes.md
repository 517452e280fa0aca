# What 400 processes on one machine pay for

## Problem

50 million rows on 400 processes took 821 CPU seconds on a disk, against a goal of 357. We took that for the cost of files, syncs and
ingests on 9,600 replicas.

## The profile

`perf` on 200 processes and 25 million rows at bd53d07: 216 CPU seconds, 84 of them in the kernel. Syncs and writeback were only 16.
Go's monitor thread took 18, waking every 20 µs in each process. TLS handshakes took 8. The commonest kernel leaves were
context switches and wake-ups, so what costs is each wait, whatever it is for.

On a new virtual machine the first run took 596 CPU seconds and later ones 370. `clear_page_erms` alone was 113 s of it: the host
backs a page when it is first touched. A run that needs more memory than those before it pays for this, in whichever function touches it.

## Shards for each node

400 processes at 2ce87c6, in this order:

| Shards a node | Import, s | CPU, s | |
|--:|--:|--:|---|
| 4 | 20.4 | 596 | Untouched memory |
| 8 | 19.5 | 521 | 55 slow-replica warnings, from a fault since fixed |
| 2 | 11.9 | 338 | |
| 4 | 13.6, 13.3 | 373, 367 | |

Two would have met the goal. Nodes of one or two cores get four (2ef69d7), since the count is fixed for good: with two, a cluster can
only double before some nodes lead nothing, and one shard is half of a node's build, too coarse to share out between unequal machines.
That second cost was not measured. Nodes of four cores or more keep eight.

## Also changed

| Change | Evidence |
|---|---|
| `up` gives a crowded machine's nodes 1 ms of timer slack | The monitor thread fell from 17.6 s to 4.4 s on 200 processes, with half the shards too. It gains nothing on separate machines. |
| Staged files move in 256 KiB buffers on every node (2ce87c6) | `BenchmarkLoad/2GB` took 16.5, 16.8 and 18.3 CPU seconds, against 22.1, 21.4 and 22.6 with 1 MiB. 128 KiB was no better. |
| They reach the device by the MiB, and the sync takes the tail unless statements need the disk (2ef69d7) | `sync_file_range` fell from 6.6 s to under 0.2 s on 200 processes, with smaller files too. |
| Shards that link at one time share one log sync and one ingest | Not measured by itself. |
| [TLS sessions resume across members](member-credentials.md) | 30 to 45% less for a handshake. |

## Result, and what is left

The final runs, on another host and with later changes in, took 415 to 424 CPU seconds: more than the 370 above. Whether the host or
those changes explain that is not known. The goal is missed either way.

The profile is now flat. Syncs of staged files are 3%. One directory sync for all of a shard's files would save about a quarter of that, but a
follower would then often meet the entry before its files are durable, and have to be sent it again. It was not built.

At 1,000 processes the coordinator's node is the limit. On 400, its largest costs were opening connections (18%) and encoding and decoding calls (11%).
Sending tasks and builds through the shuffle's relays would cut its connections to √N.
