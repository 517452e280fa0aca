# Compaction under nightly loads

## Problem

Rising ids put each night's rows behind the last night's, so those files go straight to Pebble's last level. Index files overlap
every earlier night. A levelled store merges them in as they come, on all three replicas, and each night costs more than the last.
The twelfth may cost at most half more than the first.

## What was tried

`BenchmarkNights` in `internal/bulk/stage` ingests nights of 100,000 rows into one store, with level and file sizes scaled down to match.
"Live" adds four flushes a night of writes all over the table. The figure is bytes written by compaction for each byte ingested.

| Policy | 12 nights | 12, live | 60 nights | 60, live |
|---|---|---|---|---|
| Pebble's thresholds: L0 compacts at a depth of 2, base level of 64 MiB | 0.93 | 2.14 | 1.92 | 3.88 |
| **Stacked: depth 16, base level of 4 GiB** | 0.00 | 0.82 | 0.78 | 2.09 |

## Decision

Index files stay in L0 as they were ingested until 16 overlap. Filters keep lookups and the conflict check cheap across the stack
(`conflict-check.md`). Three more settings keep the stack from being compacted for other reasons: reads never trigger a compaction,
nor does the number of files, and no file spans both data and the shards' own state, which is flushed often.

Loads have since become [runs](runs.md), which Pebble does not merge. This policy now governs the little that is unpacked from them, and not [merged](merging.md).

## Limits

- The work is postponed and shared, not removed. Over 60 nights each byte is rewritten 0.78 times, and the nights on which a stack
  is merged pay for it. Twelve quiet nights see none of that.
- Every flush of live writes deepens the stack as a night does, so a busy table merges sooner.
- A lookup in a non-unique index has no filter, and seeks in each file of the stack.

Keeping ingested files in a store of their own would make the stack independent of live writes. It was not built, because every
read and the collection of old versions would have to merge two stores.
