# Checking an import's keys against the table

## Problem

Every staged primary and unique key must be looked for in the store. Rising ids cost one seek, since their range is empty.
Random keys, such as tracking codes, fall between those of every earlier night, and each night is its own file in the
stack. An import has about 3 µs of CPU a row for everything, and the twelfth night may cost at most half more than the first.

## What was tried

`BenchmarkConflicts` checks one shard's share of a 20-million-row night (416,666 random keys of 16 characters). Figures are
nanoseconds per staged key, on one core of an AMD EPYC. The last two rows were measured while the machine was busy.

| Method | 1 night stored | 3 | 11 |
|---|---|---|---|
| Merge with Pebble's iterator, seeking over gaps (`cda5606`; files were then uncompressed) | 127 | 461 | 2,648 |
| Probe each file's filter, with Pebble's Bloom filter of 10 bits a key (not committed) | 225 | 549 | 1,918 |
| Probe, with a split-block filter of 24 bits a key and one hash for all files (`79f4fd7`, `c760844`) | 130 | 201 | 434 |

The guess was that probing alone would settle it. The profile showed two reasons why it did not:

- A probe of Pebble's filter took about 90 ns. It hashes again for each file, divides for each bit, and branches on a cache miss.
- One false hit in a hundred is 4,000 for each file, which has only 400 blocks. So every block was still decompressed.
  A filter saves reading only if its false hits are rarer than one in a block's thousand keys.

Fetching filter blocks in batches, to overlap the misses, gained 10 to 20% at eleven nights and nothing at one. It was dropped.

The goal was 200 ns at eleven nights, and it is missed. What remains is about 100 ns to decode and hash the staged file, and 30 ns
for each stored night, of which half is the filter's cache miss. Taking the hashes from the builder would remove most of the first.

Merging is still used where it is cheaper: for a small file, or when little is stored in its range.

## Consequences

- The filters take 3 bytes for each unique key, not 1.25.
- A night's filter on one shard is over a megabyte, and a year's cannot stay cached. So point reads don't use them, and read one
  block from each overlapping file instead: 0.4 ms for a missing key under eleven uncached nights (`BenchmarkGet`).
- The first probe flushed the memtables, so that files held everything. Under live writes that is a flush for each shard, each adds a
  layer to L0, and 16 layers set off the compaction that stacking was meant to put off. That was reasoned from the store's settings, not measured. Now the memtables are read on
  their own (`TestOnlyALinkOverFreshWritesFlushes`).
