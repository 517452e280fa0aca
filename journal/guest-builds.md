# Who may build a shard

## Problem

Encoding evens itself out, since any node takes the next task. Building did not: a shard was built on one of its three holders, and
holders form fixed groups, so a fleet moved at the pace of its slowest group. On 25 machines whose speeds differed by up to two
times, the build took 18.6 s, and the nodes used 8 CPU-seconds each for the whole import.

## Options

- **Overlapping groups** would let work pass from neighbour to neighbour, but more pairs of failures would then share a shard. Not built.
- **Running stragglers again** was there already. It helps with a stuck build, not with a group that has twice the queue.
- **Guests** (cf1602d): a node with none of its own shards left takes one from the longest queue. It pulls, sorts, verifies and streams the
  files to all three holders, and logs the `prepare`. A holder then gets the same unit, finds it prepared, and checks the keys against
  its store. That path was there for takeovers, so the guest's answer is simply dropped. The price is a third copy on the network.

A guest takes only a unit that has not failed, so any failure falls back to the holders. It may also [overtake](fleet.md#8-the-end-of-the-build) a slow node. Index builds and dry runs read the shard's
rows as they build, and have no guests.

A replica drops a file that no entry names after a minute, and never fetches from a guest. So a longer build, as under a rate limit,
would have been lost at its `prepare`. This was found by reading the code. The guest now renews its files on the holders.

## Figures

One busy 32-core machine, each node with its own `--machine` and pinned to a core, data on tmpfs, 12 million rows from versitygw.
"Uneven" is 12 nodes, of which six share three cores. "Even" is nine nodes on nine cores. Seconds of the build, run alternately:

| | Commit | Holders only | With guests |
|---|---|---|---|
| Uneven, 8 shards a node | b4cc3db | 7.4, 5.6, 5.6, 5.5, 5.8, 6.4 (and one whose time was lost) | 3.8, 4.6, 6.0, 4.4, 3.8, 4.0, 4.0 |
| Even, 8 shards a node | b4cc3db | 4.0, 4.0, 2.9 | 4.5, 3.8, 3.7 |
| Uneven, 8 shards a node | 0e4f81d | 4.1, 4.6, 3.9 | 3.9, 3.9, 3.4 |
| Uneven, 4 shards a node | 0e4f81d | 3.4, 5.4, 5.2 | 2.8, 3.4, 3.3 |

Guests won 11 of the 12 uneven pairs, by about a quarter. On even cores they lost two of three: the machine's noise is as large as
that difference, but a small cost there is plausible.
