# The check of 0.8

A model that wrote none of the product compared the manual's promises with what `test/promises` records. The record had nothing on standing tasks, views, temporary tables or `on_duplicate = 'update'`.
Three new games cover them. They are played only when named, so that [the run that had failed](promises-beside-ticks.md#after-expiry-by-heads) could be repeated unchanged.

| Game | What its record must show |
|---|---|
| `drops` | A pipeline loads each sound file once and whole, and no bad one. `waiting` and `loaded` agree with every read of the table. |
| `chimes` | An event's due time runs at most once, and never beside another. A run that succeeded has one row, a failed one none, and none comes after PAUSE. |
| `charges` | A correction changes its own column in every row at once, and no other. A pipeline's later file wins. A view is as fresh as its table and its last definition. A temporary table is its session's alone. Each step of a changefeed is one snapshot, and the last is the table. |

## The runs on the final code

Each ran once at `44f40cae`, on 32 cores, with `-promises 3m -shards 96`. **None gave a wrong answer, and two failed on time.** Neither was run again, and no code was changed for them.

| | Seed | Requests | Faults | |
|---|--:|--:|--:|---|
| Hold with `-hooks retire-any-rows`, the run that had failed | 73119 | 64,607 | 122 | Passed. The longest request took 55 s. |
| Hold with `-also drops,chimes,charges` | 81407 | 57,168 | 73 | **Failed** in `forgetting`: an ALTER TABLE took 123 s |
| Upheavals with the same | 81408 | 14,105 | 22 | **Failed** in `zones`: an ALTER TABLE took 125 s, and replicas were late |

- The ALTER of 123 s waited 109 s for two other rewrites of its table. One took 95 s: it lost two coordinators, among four pairs of faults. The ALTER of 125 s waited 101 s for three. Both succeeded.
- In `zones`, a zone's nodes crashed for 3 s just as the cluster went to five replicas. Two minutes later 13 of 96 shards still had two replicas catching up, so `status` did not say safe. All shards served. That ended the cluster's faults early. **The cause is not traced,** nor whether the copies were slow or stuck.

The new games had no finding, but they add three lanes of load, which may be why the others were late. There was no control without them.
An earlier start of the first run, at `7557c593`, was stopped after 160 s to free the cores. It had no finding by then, and no verdict.

## Trials of the new games

These had eight shared cores, and played only the new games, at `acc6fb45` or just before it.

| Cluster | Seed | Requests | Faults | |
|---|--:|--:|--:|---|
| `forgetting` | 1 | 2,030 | 25 | Passed |
| `remembering` | 2 | 4,584 | 21 | Passed |
| `forgetting`, with 96 shards and `retire-any-rows` | 4 | 1,266 | 16 | Passed |
| `zones` | 5 | 1,915 | 19 | Passed |
| `remembering`, only `charges` | 2 | 582 | 2 | Passed |
| `forgetting`, without six guards at once | 3 | 2,442 | 16 | Failed, as it should: files were `waiting` with their rows visible, and a feed missed changes |
| Two clusters, without `task-commits-without-its-lock` | 6 | 5,012 | 45 | **Passed, and so missed it** |

So `chimes` has caught only doctored records. That guard matters when a run commits after it has lost its lock, which `test/virtual` arranges with a hook.

The longest requests were an UPDATE with a join, of 15,000 rows, which takes 0.2 s alone. Beside three clients that sent `on_duplicate = 'update'` for those rows without a rest, it got 1213 after 51 s. Under `'replace'` it took at most 6 s.
That was one run of each. The known issues say that such a write can keep losing.

## What the record does not cover

- Privileges, those of views and of tasks among them, and the freeing of a lost session's temporary tables.
- A pipeline's manifests, `'skip'`, RETRY and UNDO. An event that runs a job or a backup. A changefeed's deletions, its other formats, and its failure after TRUNCATE.
- That a job is at most 30 s late after one lost member, and that no migration takes effect while a job holds the table. `test/faults` checks those. This record has the two minutes, and the indexes that result.
- Loss of power, full or damaged disks, jumps of a clock, and the upgrade from a real earlier release.
- Anything above six nodes. A slow coordinator's [respite](the-slow-fleet.md) begins at 100.

## Tests that had changed since the last check

The same model read each change to an existing test. All but one were as strict as before. Three tests' oversized write went from 70 to 110 MB with the limit itself.

The test of a zone that returns during its rebuild had failed on the new layout of shards, and was given the old one. That left the new layout with no bound.
In 24 orders of return, the old layout copies 3 to 196 replicas, 61 on average, and the new one 13 to 211, 74 on average. The limit of 23 holds for seven and for three of them, so it was always its seed's. A second test now bounds the new layout's mean over six orders.

The model test was about to excuse any copy's demand for `reload` after a correction that both tables have had. It now does so only if that correction may have met a stored row (`ae016415`).
