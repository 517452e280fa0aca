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

`test/ageing/steady.py --kept 24 --together 24 --rows 500000 --beside` has a node of one core work off 24 nights beside a few reads a second. These are the cores that it used in its busiest 3 s, in three runs each on an idle machine:

| `c35dbc9c` | `0deee09f` |
|---|---|
| 0.72, 0.65, 0.54 | 0.24, 0.20, 0.16 |

Both were done within 15 s, since there is now also less to do. The rise under pressure is tested only on a virtual clock, and the effect on writes' latency was not measured.

## Ingests and excises

While either syncs Pebble's manifest, every shard's writes wait. After each excise, upkeep now rests four times as long as that took, so writes cannot queue behind a series of them.
Unmerged unique nights also need no ingest after their first. That does not shorten the one wait, so the slowest hundredth of writes can still meet a sync.

Two stronger remedies were not built. An excise takes one span, so joining them means leaving whole files to Pebble's own deletion, and their tombstones to its compactions. Answering a write before its store's commit means
that reads must find it elsewhere meanwhile.
