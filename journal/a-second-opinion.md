# A second opinion on 0.6

The checker was a model, which wrote no product code. It extended `test/promises`, ran it, tried the new statements against MySQL 8.4, and read the changes to the fault tests that `0592e59` had.

## The problem

`test/promises` caused one fault at a time, and read only local files. It had no client for reads that skip their barrier, for rewrites beside imports, or for UPDATE jobs beside other writers.
It also lacked generated columns, copies by CREATE TABLE … SELECT, and a plain `COUNT(*)`.

A second comparison with the manual found more gaps. No lake had been imported, no copy renamed into place, and no cluster had run two releases.
Old and empty disks were covered, but the absent member always came back within seconds, so nothing required service without it.

| Promise | What judges it now |
|---|---|
| A job that succeeds has every row and no duplicate | Each batch's tally in every snapshot, a model of each story, every field at the end, and CHECK TABLE |
| A read sees all that was confirmed before it, on any node | Meters, which only rise and are read through every node |
| AUTO_INCREMENT values rise across nodes | The same order, for ids |
| A job undoes no write | Trails, to which jobs and small statements append |
| A member on an old or empty disk catches up before it counts, and nothing confirmed is lost | All of these, while another member or a zone is away |
| A lake loads at one version | The count and CRCs of each import, against every version that was current while it ran |
| Tables that are imported together appear together | The same tallies for both tables in one snapshot, also after a bad file, a cancel or an undo |
| A copy that takes its source's name loses no write | Meters, whose table is copied and renamed again and again |
| A writer that is answered before its turn loses no update | Tickets that are taken by an UPDATE's count of rows |
| Without a zone, the cluster serves within 30 s of another restart | A write to every shard, before the zone and its meta are back |
| Members are upgraded one at a time, and can go back | All answers meanwhile, and the refusal of an early `finish` |
| A job ends within two minutes | The time of every request |

The judge of ALSO INTO had been written by that feature's author. It was right as far as it went, but it only counted rows, and both tables got equally many.
It took every duplicate error on trust, ignored the counts in the reply, and would have passed had every import been refused. No import had a bad file or was cancelled. `46705ed5` closes these gaps.

## Can each check fail?

| Taken out, or put in | Finding |
|---|---|
| `no-second-barrier` | Stale reads and lost updates |
| `no-news-of-commits` | None at first. With brief cuts: stale reads, mixed snapshots and lost updates. |
| `no-raise-for-a-chosen-id` | 32 ids out of order |
| `no-freeze-for-a-rewrite` with `no-load-check-in-a-catch-up` | 18 stale reads and 72 parts of batches |
| `no-check-of-removed-rows` with `no-commit-removal-check` | None at first. With fewer migrations: one lost update. |
| `count-of-hidden-keys` | CHECK TABLE, copies, and backups and exports to S3 fail. The comparison with `COUNT(*)` found nothing, and has failed only on a doctored record. |
| `wrongly-generated` with `no-generated-check` | None in two runs. With that migration forced into every round: 8 tables with wrong values. |
| `trust-restarted-disk` | Raft panics, and the cluster never recovers |
| `deletions-by-piece` | 201 reads of no version of the lake, and false duplicates |
| `stale-delta-log` | 411 reads of no version that was current |
| By an edit: partners are never joined | 591 parts of bills, and partners that ended differently |
| By an edit: `allow_stale_copy` is on | 164 stale reads |
| By an edit: a restarted node forgets its cutoffs | Nothing is served within 30 s |
| By an edit: the next release writes its command before `finish` | Old nodes cannot apply it, and the cluster never recovers |
| By an edit: a repeated write's answer is not compared | 317 lost updates |

Three guesses were wrong:

- Long faults do not show a stale read, since a replica that has lost its leader stops answering. Cuts of under a second from the other nodes do, in a cluster with few jobs.
- A migration in every round of trails hid a lost update. It makes a job start again, so that it probably ended after the last small write.
- Trails passed without `no-commit-removal-check`, `no-conflict-check` and `no-staged-key-refusal` together. The check of removed rows was still there, and what it cannot see is probably too brief for these clients to hit.

## Runs

Each ran on 8 cores that other tests shared, at load averages of 35 to 280. The suite grew between runs, so a seed repeats a run only on its commit.

| Seed | Commit | Requests | Faults | Pairs of faults | Findings |
|--:|---|--:|--:|--:|---|
| 101 | `a707a411` | 8,975 | 47 | 0 | None, before the extension |
| 102 | `5eeb9b1e` | 21,385 | 55 | 6 | Two migrations late |
| 103 | `c0ba74cc` | 8,971 | 29 | 6 | One rewrite late, and three failed reads of the past |
| 104 | `54d19435` | 37,992 | 91 | 1 | None |
| 105 | `94be1c4f` | 9,760 | 54 | 10 | `remove-meta` refused, which ended one cluster's faults |
| 106 | `320ae304` | 5,043 | 24 | 2 | None |
| 107 | `64177862` | 6,027 | 22 | 1 | None |
| 108 | `352b2d56` | 6,380 | 36 | 3 | None |
| 109 | `83d6f8dd` | 7,989 | 38 | 5 | None |
| 110 | `2bb2352a` | 8,912 | 36 | 7 | None |
| 111 | `27d82c8a` | 55,520 | 89 | 4 | None |
| 112 | `133b3d1c` | 19,380 | 76 | 9 | None |
| 113 | `1aa04526` | 27,733 | 99 | 8 | One rewrite late, at 128 s |
| 114 | `53d256d8` | 36,110 | 153 | 15 | None |
| 113 | `e24ffcb4` | 28,252 | 102 | 9 | None. The longest migration took 103 s. |
| 115 | `ec05ea6a` | 32,905 | 118 | 10 | None |
| 116 | `44ff1ef5`, nearly | 32,130 | 92 | 10 | None |
| 118 | `4a19a590` | 30,525 | 115 | 4 | None |
| 119 | `aa7e7e7b` | 9,844 | 17 | 2 | None, in one cluster that played only `rush` and `meters` |
| 120 | `0530e441` | 38,713 | 132 | 11 | None |

These ran `TestPromisesOutlastUpheavals`. "Nearly" marks a run from before that commit was rebased.

| Seed | Commit | Requests | Faults | Pairs of faults | Findings |
|--:|---|--:|--:|--:|---|
| 201 | `46705ed5`, nearly | 14,086 | 38 | 7 | The check's own error: it took an import that attached to itself for a refused one |
| 202 | `e24ffcb4` | 16,073 | 28 | 3 | None |
| 203 | `ec05ea6a`, nearly | 12,620 | 43 | 7 | Three sound refusals whose wording the check did not know. The manual lacked one. |
| 204 | `9dab635a` | 15,128 | 46 | 7 | None |
| 205 | `314b9210` | 12,565 | 37 | 3 | None |
| 206 | `3934f551` | 21,205 | 38 | 9 | An import failed with a false "the catalog is behind" |
| 207 | `c4b1c926` | 23,008 | 32 | 8 | None |

Batches are grouped mostly on many shards, so two runs had `-run Hold/ing -shards 96 -games flood,table,invoices,lakes`. That overloads 8 cores.

| Seed | Commit | Requests | Faults | Pairs of faults | Findings |
|--:|---|--:|--:|--:|---|
| 117 | `4a19a590`, nearly | 2,019 | 33 | 6 | A migration and an UPDATE late. 206 groups gave no wrong answer. |
| 117 | `fb8521fb` | 2,171 | 36 | 6 | Three migrations and an UPDATE late, and a backup gave up |

### On the final code

Each of these ran once on `af58aeb0`. The last repeats the seed that had failed before `3f90e34a`. Seed 117 on 96 shards was not run again, since nothing had been changed for its findings.

| Test | Seed | Requests | Faults | Pairs of faults | Longest request | Findings |
|---|--:|--:|--:|--:|--:|---|
| `Hold` | 113 | 40,240 | 120 | 9 | 79 s | None |
| `Hold` | 121 | 47,992 | 177 | 11 | 82 s | None |
| `Hold` | 122 | 46,708 | 132 | 6 | 64 s | None |
| `Upheavals` | 206 | 23,399 | 38 | 9 | 46 s | None |

## Findings

None was a lost write or a wrong row in the recorded runs.

| Finding | State |
|---|---|
| A transaction or an AS OF from before ADD COLUMN failed once later batches had been merged in. `0592e59` answers such a transaction. | Fixed in `5b09a946`, and checked |
| A rewrite of a small table took 137 s beside batches, since no pass was quick enough for a freeze | Changed in `4b2b0f72`, `82d25a2b` and `38944304`. No run on 8 shards has been late since, though migrations that queued took up to 107 s. On 96 shards under a rate limit they still pass two minutes. |
| ALTER turned the FLOAT 0.1 into the text `0.10000000149011612`, a date into its YEAR, and 1.5 into an ENUM's first label | Fixed in `fb0fd95d`, and checked |
| `remove-meta` of the elected meta was refused during the election that it had caused | Changed in `5c599e3a`. It showed only once, so later runs prove little. |
| A large INSERT … SELECT that mixes generated and chosen ids gets 1062 | Changed in `b484b828`, and not checked again |
| An UPDATE of 150,000 rows from a query had no answer after 130 s beside several migrations, on 96 shards | Open |
| On 96 shards, a zone came back while its replicas were being rebuilt. The cluster took 74 s to be whole, and a backup was aborted as stalled meanwhile. | Open. It was seen once. |
| A meta woke from a pause during which the others had begun an era. Just then nodes were told that the catalog was behind, and an import was aborted as corrupt, with no row visible. | Fixed in `3f90e34a`, with a test. It showed only once, so later runs prove little. |
| Writers that took two rows in one order got false deadlocks | Changed, with a test |

Against MySQL, the checker ran 864 changes of type, 32 scripts of generated columns and keys, and 26 of jobs from queries. It also ran nine random series of 50 to 60 imports, statements and migrations,
with reads of the present, the past and restored backups. These found the third and fifth of the findings above. They are not part of the suite.

## Changes to existing tests

No fault test's time limit or seed was eased. Three changes had made tests less strict though nothing called for that, and are undone:

| Less strict than in `0592e59` | Restored in |
|---|---|
| Seven tests of damaged files, lost workers and rival writes have small imports, which had come to travel in the shards' logs. So they no longer tried staged files. Their text had not changed. | `7db3aaa5` |
| The fault checker's own test had lost its case of two jobs that hold one table. | `7db3aaa5` |
| New themes had replaced the simulation's schedules with no theme, and a third of each older theme's. | `fb8521fb` |

These follow from what the release set out to do:

| Less strict | Because |
|---|---|
| The fault checker and the simulation let imports overlap each other, a DELETE and an index build. A transaction may commit across an import of other keys, and two mutations went with their guards. Tests of waiting use `replace_where`, and one sabotage also needs `no-sharing`. | Imports share a table. |
| A node that was given up need not erase its log. A lone node on an old folder starts and reports the loss, and the test of its old check is gone. | No possible last copy is erased, and `accept-loss` decides. |
| Replicas may share a machine once a third machine has long been away. | Lost zones are rebuilt. |
| A test of full disks sets `no-overdraft`. | Reads may now use the log's last MiB, which would hide the case. |

These were not asked for, but assert as much as before:

- `TestJobThatWaitsForAnotherJobsMemoryHasNotStalled` fills the memory with nine jobs instead of nine files.
- `TestCatalogFromOldCopiesIsRefused` lost the case of a node that sleeps while the old catalog overtakes it. `814d4230` tests that again.
- The test of metas behind a cut first lets the survivor catch up, that of logged lapses judges once more, and those of damaged files wait until the files are linked.
- A store's test takes the read barrier that moved to the callers of `Conflicts`. The simulation excuses a deposed coordinator's late answer, which fails no job.
- The script for `no-running-load-below-settled` holds its rewrite at the claim, since a small table no longer has a pass to catch up.

Outside the fault tests, the last tasks of a night may be 2/5 of the first, not 1/3, and bulk work that gives way runs 57% of the time, not 17%.
Two replicas that differ only by a deletion which hides nothing now hash alike.

Two of the [three losses that no member can know of](../docs/recovery.md#what-no-member-can-know) were choices. Since `8b470bee`, each needs the evidence itself to be lost, or an operator's false word. That is a reading, and no test.

## Not covered

Lost unsynced writes, full disks, damaged files and slow links, which other suites have. Faults of the S3 server, the undoing of a backfill, RESTORE CLUSTER, and tables of over a million rows.
The lakes are written by the check itself, with no renamed columns. Since `38944304` its small tables are copied in one pass, so it no longer strikes a rewrite between slices.
Two slices of a build run at once only if the product chooses to, and nothing here shows that they did.
