# Corrections by their rows

## The problem

A hundredth of a night, sent again, took 38.7 s on 400 one-core nodes at `6e1913a7`. [The first remedies](expiry-by-heads.md) ended the census and gave each node its shards together, which left 24.9 s at `7a341146`. The goal was 10.
A shard gets 4,900 rows, scattered through its 470,000. That fleet's timelines showed two things.

- **A node's own work** was mostly two lookups of each row, which each open all of the night's pages, and two exchanges between every pair of nodes.
- **Over half of the time was tails.** Each of three rounds waited for a few machines at a quarter of the usual speed. Their eight shards ran side by side, so nothing ended early to show it, and second attempts began up to 5 s after most nodes were done.

## Where to look the rows up

| Option | Outcome |
|---|---|
| Look up in the draft, store the old rows beside it, and recheck only later writes | Not built. It needs one more replicated file, and the whole lookup remains for a shard with a hot row. |
| The same, with the old rows kept on the builder alone | Not built. Any other replica would look them up again, which is just the case of the tails. |
| **Only sort a small draft, and look up in the last pass** (`8d7a1749`) | The rows are written twice, but in a profile a shard's lookup cost about three times their build. `'update'` already worked so. |

A draft of over 1 MiB a shard still inherits in its builder and keeps its files, since there the rows cost more than the lookups. The limit is the one that was already used for small loads, and was not tuned. `'skip'` is unchanged.

## Unchanged unique entries

With the old and the new row side by side, a unique entry that both call for need be neither deleted nor added (`8d7a1749`). Unless a unique value changes, all of a task's output then stays on its shard, and no other builder asks for it (`fa9e5355`).
The shard still guards the row, and an entry changes only with its row. Verification adds one digest of these entries to both sides, so the files can lack on the one side only what they lack on the other. An index that is being built may not have the old entry, and is left out.

Two mistakes were found by reading, and by no test that existed.

- **A retirement could take the entry and leave the row.** The shards [did not check a retirement against later loads](a-missed-wait-is-harmless.md), since those brought all their entries anew. With the rules of waiting switched off, seven meetings of two loads now broke the index. With them on, none did. A retirement now has both checks that deletions have (`959ec93e`).
- **Two attempts at one task could differ.** The first version removed long stored rows by themselves, and a row is longer where it is plain than in a page. Builders that mixed two replicas' outputs would have failed verification. The draft's batch is now cut at the same place.

## The comparison of rows

The last pass's tasks answer its first round, since the draft guards the keys by then (`8d7a1749`). That round had taken 0.7 s.
It also lumped all origins together, so one relation without keys brought the census of the whole night back, though the table kept none of that relation's rows. Such a relation had just been added for files that come again, and it nearly doubled the job's CPU time.
The two kinds are now asked apart, and the census gets only the relations that stay open (`4ad0e46c`). A test holds the census's hook, so that it hangs if one is taken.

## Each change

Three nodes of one thread, 12 shards of 470,000 rows, and 1% of them corrected. The figures are CPU seconds of all nodes, as the median and range of three runs in turn. Counts, sums and CHECK TABLE agreed.

| | Before `8d7a1749` | With it |
|---|---|---|
| `'replace'`, a file as it was | 1.55 (1.32 to 1.63) | 0.94 (0.93 to 1.16) |
| `'replace'`, other charges | 1.67 (1.31 to 1.92) | 0.95 (0.89 to 1.07) |
| `'replace'`, other values in both indexes too | 1.50 (1.14 to 1.81) | 1.22 (1.07 to 1.26) |
| `'update'`, other charges | 1.26 (1.11 to 2.24) | 1.05 (0.91 to 1.28) |

Only the first two gains lie outside the runs' range. `0ec8a084` took the last three cases together from 3.13 s (2.71 to 4.74) to 2.81 (2.73 to 3.06), which lies within it too.
The other changes matter on many nodes, and the two fleets had other machines and other changes too.

| Change | Where it was measured | Before | After |
|---|---|--:|--:|
| Unchanged entries (`8d7a1749`) | Bytes between 30 virtual nodes | 20.8 MB | 13.6 MB |
| Local outputs (`fa9e5355`) | Their calls; with changed unique values 2,040 remain | 2,070 | 1,170 |
| No seek of plain entries for a key that has none, and one inflating for a page (`0ec8a084`) | A node's CPU time for one lookup of its rows, in the fleets' profiles | 0.6 s | 0.4 s |
| A task has at least 1 KiB for each shard (`c6ae377f`) | Tasks on the fleet | 4,189 | 963 |
| | The median gather of a draft's shard | 0.60 s | 0.10 s |
| The last 5% of a round run on another replica too, and a shard stays with the quicker (`de354a9d`) | The three tails together, from the median node to the last | 15 s | 6 s |

## On 400 machines

Both runs are of the busy hour, beside batches and statements. Each figure is the seconds from a step's start until half of the nodes, nine in ten and the last had finished it.

| | `7a341146` | `ec10f69d` |
|---|---|---|
| List 80,000 names, and claim | 1.7 | 1.8 |
| Read | 1.6, 1.8, 2.0 | 0.6, 0.9, 1.1 |
| Build the draft | 2.5, 4.0, 10.2 | 0.6, 1.0, 2.8 |
| Look the rows up | 1.1, 2.1, 4.9 | 1.3, 2.2, 3.0 |
| Build the rest | 1.2, 2.6, 5.0 | 0.7, 1.2, 2.8 |
| Compare, hash and publish | 0.9 | 0.2 |
| **The job** | **24.9** | **12.1** |

## What stands in the way

The median node needs about 5.5 s in all, and the goal is missed by the tails.

- **Three rounds each wait for their last shard.** One machine lost nine tenths of its core for 4 s. Its shards' second builds each pulled from 400 sources, which took 0.75 s. In the last round two quick replicas waited 1.5 s for their shards' logs, whose third replica was slow.
  The last two rounds could be one if no unique value changed anywhere. But that is known only when all tasks have ended, and a shard's first prepare is final. So a wrong guess would have to cost the job a new version. That was not built.
- **Half of a lookup is reading the night's files,** since five keys fall on every page and a block is checked whole. Fewer bytes would need the columns stored apart. This round got no quicker on the fleet: it now also makes the rows.
- **Reading does not begin during the listing** with `on_duplicate`, since a draft numbers its tasks in file order. That would save up to 1 s.
- **The ledger takes 2 s for 800 known files,** beside the draft. It would be next once that has no tail.
- **In the rush hour the job took about 110 s.** All three replicas of a few shards were full, and each check of their keys gave up after 2 s, for a minute.

No fleet has run corrections that change unique values. Those keep the second exchange, which took about 1 s of each node at `7a341146`.

## Wrong guesses

- That the lookups were the main cost. On one machine they were. On the fleet, a node waited for others for 40% of the job.
- That seeking a key among the plain entries is free where there are hardly any. It was 6% of the job on one machine with an empty memtable, and a third of the lookups on the fleet.
