# A budget for upkeep

## The problem

Between jobs, merges took as much of a core as a night does, which is two thirds beside traffic. Small merges and Pebble's compactions passed no gate at all, and union filters had a rule of their own.

## What was built (`408f55e3`)

All of them now pay from a second bucket, of a fifth of each core, while the node has statements or jobs. A compaction pays as it writes its files, through a wrapper of the file system. Flushes don't, since writes wait for them.

A fixed share can fall behind for good, so it rises with three signs of debt: the lanes of the deepest index, the depth of flushed files, and the lack of room. It rises evenly, and so settles where upkeep just keeps up.

| Option | Verdict |
|---|---|
| Let small merges pay without waiting | Under many batches they would leave the bucket in a debt without bound. Not built. |
| Replace the waiting of long merges for jobs by a small share | A slice would hold its index for seconds while small runs pile up. The waiting stays. |
| Pace compactions by Pebble's scheduler | It decides only when one begins. Not built. |

The share is tested on a virtual clock. `test/ageing/steady.py --beside` shows it on a real node, but no machine with a free core was to be had, so that has not been run.

## Ingests and excises

While either syncs Pebble's manifest, every shard's writes wait. After each excise, upkeep now rests four times as long as that took, so writes cannot queue behind a series of them.
Unmerged unique nights also need no ingest after their first. That does not shorten the one wait, so the slowest hundredth of writes can still meet a sync.

Two stronger remedies were not built. An excise takes one span, so joining them means leaving whole files to Pebble's own deletion, and their tombstones to its compactions. Answering a write before its store's commit means
that reads must find it elsewhere meanwhile.
