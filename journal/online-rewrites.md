# Rewriting a table while it serves

## The problem

Another DECIMAL scale, collation or primary key needed a copy with every writer and import stopped. So did moving a table to the shards of a cluster that had grown.

## Dual writes, or catching up

Only the second design was built. The first was weighed by reading the code.

| | Writers and imports write both tables | Copy at a snapshot, then catch up (chosen, 1b1aa5e0) |
|---|---|---|
| Code that must know of it | The table writer, and every kind of load: imports, corrections, DELETE, UPDATE and UNDO | None of them |
| A write meanwhile | Commits on twice as many shards, for hours | Costs what it did |
| A night meanwhile | Takes twice as long | Takes its own time, and is converted afterwards |
| Two keys that become one | Every row needs an owner, which each prewrite and deletion compares | The check of keys that every load has |
| A written value that does not convert | The write waits or fails, for a migration that may never be published | The migration fails |
| At the end | No wait | Writers wait for one small pass |
| If writers outrun it | They cannot | It must hold them up in the end |

The last two rows are the price. They seemed smaller than a second path through everything that writes, where a forgotten case loses rows silently.

## Smaller choices

- **A pass is a job of its own**, as a restore's part is. So it has an import's verification, takeover and commit point, and the shards learnt nothing new.
- **The freeze is a try with a deadline.** To guess the last pass's length would need the size of the changes, and would still be wrong when a node dies. A timer thaws the table after 0.7 s, and the swap is then refused.
- **A changed row's earlier copy is found by converting its earlier values again.** To read it would need its new key, which is that same conversion. So every pass must convert alike, and has the first one's clock and zone.
- **The loaded files' records are copied as they are.** A copy's inheritance would have lost their jobs' key ranges and undos. Labels stay under the table's first id, since thousands would not fit in the swap's one write.
- **Tables are not spread over new shards by themselves.** That would double a table's room, end the undoing of last night and force a full backup, at a time that nobody chose.

## What went wrong

- **Made-up values.** Making a nullable column AUTO_INCREMENT numbered its NULLs anew in each conversion, so a changed row could have stayed twice. Reading the code showed it, once Django had asked for `ADD COLUMN id … AUTO_INCREMENT`.
  Such a rewrite now keeps the source's key in a temporary index (9e6445df). The dropped column's bytes stay until the next rewrite.
- **Eight patient tries.** On a saturated cluster every pass took 1 to 3 s, whatever its size. A rewrite of 40 million rows beside five batches and 1,000 writes a second copied for 15 s, and then tried for 52 s.
  It was made to insist after two rounds of slow passes (4b2b0f72), which was [not enough](#small-tables-beside-faults).
- **INSERT's conversions are not ALTER's.** A tester, which is a model, compared 864 pairs with MySQL 8.4, and 12 differed. A FLOAT got a DOUBLE's digits as text, and a date became a YEAR with no error (fb0fd95d).
- **A pass's bad rows** could be read under its own job number without the SELECT privilege (3d0b7390).
- The test of `Settled` passed without its guard, twice. Entries are skipped only once they are in files, and a killed node replays them into memory.

## Small tables beside faults

In `test/promises` with seed 113, an ALTER ended after 128 s. The guess was that a pass makes too many calls, or starts over after a fault. The logs showed otherwise: a pass took 2.3 s at the median, and an import 2.4 s.
But a rewrite ran up to 20 passes, for three reasons.

- It judged its progress by the clock. Where every pass takes seconds whatever its rows, noise looked like gains. It now goes by rows, and spends on hoping for a quick pass at most what its copy took (82d25a2b).
- Any rate limit cut the table into eight slices, as it does for a build. A build's slices overlap, but each pass is a whole job. The limit now counts by the time that it would cost (38944304).
- A freeze that met a fault was given up, so the job queued and caught up again. Once it insists, it now allows 10 s (5df0e205). Writers may then wait that long.

| Seed 113, one run each, at load averages of 100 to 240 but for the first | Passes a rewrite | Median rewrite, s | Longest, s | Median index build, s | Longest request, s |
|---|--:|--:|--:|--:|--:|
| Before | 10.1 | 32 | 62 | 14 | 128, which fails |
| Paced by rows | 7.8 | 24 | 61 | 10 | 125, which fails |
| Also one slice | 2.5 | 10 | 40 | 17 | 106 |
| Also the longer freeze, with other changes (cd3bdcd5) | | | | | 101 |

The longest request is still a build that queued behind several migrations. The first fix was taken for the whole cause until that run showed the second.

## The simulation

Its seeds from 1000000000 on have rewrites (6f20a01e), and it notices each of eight missing guards within 238 of them. It found no wrong row. It did find that a replica kept a dead table's index which the leader had purged of all entries (7b76ab9f).
It runs the catalog's transitions and the shards' scans of changes, but plays the coordinator and the conversion itself.

## What each change gained

| Change | By itself |
|---|---|
| A DECIMAL is rescaled without the engine (c273baca) | A new scale cost 1.45 times the CPU of FORCE on 4 million rows before, and 1.09 and 1.11 times on 40 million after. |
| Small passes go through the logs (0a230a6f) | Beside 500 writes and two batches a second, the last pass took 0.25 s before and 0.21 s after, one run each. The whole second run was about that much quicker, so this shows no gain. |
| Passes in the turn do not give way to statements (3d0b7390), and visit only the shards that were written (cc81e356) | Not timed by themselves |

## Earlier and worse runs

[The manual](measurements-0.6.md#rewrites) has the current figures. Its 12.7 s for a new scale is twice what its CPU explains.
At cd3bdcd5 one took 14.9, 11.7 and 17.3 s just after a backfill, where the import took 4.2 to 4.4 s.
The conversion is not the cause. At b161dd06, six clusters ran both FORCE and a new scale, in either order. FORCE took 4.9, 5.1, 5.8, 6.4, 12.1 and 15.9 s, and the scale 5.0, 5.4, 5.6, 11.5, 14.2 and 14.9 s.
In each slow run the cores idled for seconds after about 7 GB had been written, probably for the disk. In four of the five the job's timeline shows a second claim, as after a takeover, and it cost 40 CPU s more or over.
Why the coordinator changed is not known. One import there took 18 s too.
These ran on 40 million rows and 32 cores, the first two just before 0a230a6f and the others at it:

| Run | Seconds |
|---|---|
| `time.sh` | Import 3.1, FORCE 3.5, scale 3.9, key 5.0. It was cut off before the collation. |
| The same with 1 GiB a node | 4.6, 5.5, 5.6 and 7.2 |
| Beside a night, its corrections and an expiry | 14.0. During the expiry, reads and writes took up to 1.8 s and a batch 1.9 s. That was before any freeze, and was not profiled. |
| Beside five batches and 1,000 writes a second | 68, and the season did not end in time to report its waits. It was not repeated after 4b2b0f72. |

## Left open

- A pass makes two calls for each shard that was written, or for every shard after an import. On thousands of shards under heavy writes, the last one will take seconds. One call for each node would fix that.
- The changes of a large import are read a row at a time. A night and an expiry of 10 million rows each took 3.8 s to catch up, after 8.2 s for the copy of 40 million.
- The rows are counted once, after the copy. Later passes are verified only by their digests and by the second count of each scan.
- `UNDO IMPORT JOB` does not reach across an ALTER that rewrites. It does across [a backfill](backfills-as-rewrites.md).
