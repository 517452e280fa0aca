# Bottlenecks on the way to a fleet

Each was found by a run, in this order. Current figures are in [docs/scale.md](../docs/scale.md).

## 1. A connection for every pair

See [shuffle.md](shuffle.md). With 400 processes on one quiet machine and a real disk, three runs each, alternating, 50 million
rows: direct (2bd5a04) took 57.4, 51.4 and 51.7 s, and 1,666, 1,405 and 1,444 CPU seconds. Relayed (edfe774) took 38.7, 34.4 and
33.7 s, and 909, 864 and 865.

On 100 one-core machines with four nodes each and 200 million rows, one run each: direct 85.8 s and 2,487 CPU seconds (9abd114),
relayed 62.8 s and 1,609 (a few commits later). We had expected direct to win there, since every byte costs tunnel CPU.

**A wrong reading.** The same 50 million rows on tmpfs took 351 CPU seconds, which is 142,000 rows for each and meets the goal.
On a disk they take 836. The runs also differ in commit and machine, and the disk run was not profiled, so the cause is open.
The likely one is what 9,600 replicas pay for each file, sync and ingest. Fewer shards is the next thing to try.

## 2. The metas drowned in retries

400 nodes started twice against one-core metas, and both times they all exited. Once the shard map was made, every node fetched
it and wrote to the catalog at once. A call that took 500 ms was sent to a second and a third meta, and each abandoned call
closed a connection that needed a new handshake. The elected meta missed its 500 ms election timeout, every node moved to the
next one, and so on until the nodes gave up after 30 s. One machine had never shown this, since there a meta has 32 cores.

Starting the nodes over eight seconds did not help: the load comes with the map. 39029dc makes both timeouts grow with the
node count, and has a starting node wait. 400 nodes then started three times out of three. The price is a longer stall of timestamps
when a large cluster loses its elected meta.

1,000 nodes still did not start on one-core metas: no election was lost, but the meta's core was full and leases lapsed and returned
without end. [busy-metas.md](busy-metas.md) has the cause.

## 3. Everyone read from one storage server

Encoding 200 million rows took 60 s, with the workers nearly idle. Tasks went out in key order, and the store keeps neighbouring
keys together. In random order (9abd114) it took 15.5 s. That first run was stopped in its build, after 40 s of it.

## 4. Memory, at 1,000 processes on one machine

On a 125 GiB machine that also held the data on tmpfs (9edf1fd), 1,000 nodes imported 50 million rows in 40 s and 1,050 CPU seconds, 62 of
them on the metas. The index build then took 158 s, while the machine ran out of memory and leases lapsed. Both ended with the
right sums and a clean check.

## Left

- A read that an object store leaves unanswered for 30 s fails the job, with a retryable error. It ended the first whole night at 98%
  of encoding. The task should run again first, and that needs the job's stall limit to allow for it.
- The build takes twice as long as its CPU explains. The slowest of a shard's three machines probably sets its pace.
