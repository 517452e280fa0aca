# Bottlenecks on the way to a fleet

Each was found by a run, in this order. Current figures are in [docs/scale.md](../docs/scale.md).

## 1. A connection for every pair

See [shuffle.md](shuffle.md). With 400 processes on one quiet machine and a real disk, three runs each, alternating, 50 million
rows: direct (2bd5a04) took 57.4, 51.4 and 51.7 s, and 1,666, 1,405 and 1,444 CPU seconds. Relayed (edfe774) took 38.7, 34.4 and
33.7 s, and 909, 864 and 865.

On 100 one-core machines with four nodes each and 200 million rows, one run each: direct 85.8 s and 2,487 CPU seconds (9abd114),
relayed 62.8 s and 1,609 (a few commits later). We had expected direct to win there, since every byte costs tunnel CPU.

**A wrong reading.** The same 50 million rows on tmpfs took 351 CPU seconds, which is 142,000 rows for each and meets the goal.
On a disk they take 836. The runs also differ in commit and machine, and the disk run was not profiled, so the cause stayed open until
[many-processes.md](many-processes.md).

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

## 5. One unanswered read

The first whole night failed at 98% of encoding, when one storage server left a read unanswered for 30 s. Since ef3d760 the task goes
to another node. The store gets the blame once it has failed two nodes for one task, or most nodes with no success between, so a
store that is down still ends the job with its cause in 30 to 40 s.

A shorter wait for each read was the obvious fix, and was not made: an hour's gzip file would start again after a short outage that
it now rides out. Nor is it needed, since an idle node runs a straggler again long before its read gives up.

The random order of section 3 had a cost too: a bad row in a file that was cut is believed only once all earlier pieces are done,
which in random order is at the very end. Files are still mixed, but each one's pieces keep their order.

## 6. The slowest three machines

See [guest-builds.md](guest-builds.md).

## 7. The coordinator's core

A whole night is 24,000 tasks, and a one-core coordinator shared its core with four of its own. Since 43bddc1 its machine gets no
work if it has at most a 64th of the fleet's cores. This comes from reasoning, not from a run. Listing 80,000 keys takes 1.1 s
of that core, nearly all of it in decoding XML.

## Left

No machines were to be had after 0.1.0, so sections 5 to 7, packed pages and the packed shuffle have run only on one. To measure first:

- Where the idle half of a fleet's time goes, and how much of it guests take back.
- Whether packing the shuffle pays on a real network ([shuffle.md](shuffle.md)).
- Four shards a node or eight, on 400 machines: fewer cost less, and more even out better.
