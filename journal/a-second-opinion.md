# A second opinion on 0.6

The checker was a model, which wrote no product code. It extended `test/promises`, ran it, tried the new statements against MySQL 8.4, and read every change to an existing test since `3ddbd9a1`.

## The problem

`test/promises` caused one fault at a time, and read only local files. It had no client for reads that skip their barrier, for rewrites beside imports, or for UPDATE jobs beside other writers.
It also lacked generated columns, copies by CREATE TABLE … SELECT, and a plain `COUNT(*)`.

| Promise | What judges it now |
|---|---|
| A job that succeeds has every row and no duplicate | Each batch's tally in every snapshot, a model of each story, every field at the end, and CHECK TABLE |
| A read sees all that was confirmed before it, on any node | Meters, which only rise and are read through every node |
| AUTO_INCREMENT values rise across nodes | The same order, for ids |
| A job undoes no write | Trails, to which jobs and small statements append |
| A member on an old or empty disk catches up before it counts, and nothing confirmed is lost | All of these, while another member or a zone is away |
| A job ends within two minutes | The time of every request |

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
| All | | 224,067 | 696 | 62 | |

## Findings

None was a lost write or a wrong row in the recorded runs.

| Finding | State |
|---|---|
| A transaction or an AS OF from before ADD COLUMN failed once later batches had been merged in. `0592e59` answers such a transaction. | Fixed in `5b09a946`, and checked |
| A rewrite of a small table took 137 s beside batches, since no pass was quick enough for a freeze | Changed in `4b2b0f72`, and still open: in the last run one ALTER took 128 s, of which it waited 81 s for two earlier migrations. The logs show an index build behind it that ended after 129 s, when its client had gone. |
| ALTER turned the FLOAT 0.1 into the text `0.10000000149011612`, a date into its YEAR, and 1.5 into an ENUM's first label | Fixed in `fb0fd95d`, and checked |
| `remove-meta` of the elected meta was refused during the election that it had caused | Changed in `5c599e3a`. It showed only once, so later runs prove little. |
| A large INSERT … SELECT that mixes generated and chosen ids gets 1062 | [A known issue](../docs/known-issues.md) |

Against MySQL, the checker ran 864 changes of type, 32 scripts of generated columns and keys, and 26 of jobs from queries. It also ran nine random series of 50 to 60 imports, statements and migrations,
with reads of the present, the past and restored backups. These found the third and fifth of the findings above. They are not part of the suite.

## Changes to existing tests

No promise was weakened, and no fault test's limit or seed was eased.

- `TestJobThatWaitsForAnotherJobsMemoryHasNotStalled` fills the memory with nine jobs instead of nine files, and asserts the same.
- `TestCatalogFromOldCopiesIsRefused` is stricter, but lost the case of a node that sleeps while the old catalog overtakes it. `814d4230` tests that again.
- Two tests follow a change of design. The last tasks of a night may be 2/5 of the first, not 1/3, and bulk work that gives way runs 57% of the time, not 17%.

Of the [three losses that no member can know of](../docs/recovery.md#what-no-member-can-know), only the last is beyond any design. The first could be noticed more often for a round trip in each commit,
and the second prevented by serving nobody while any node is silent.

## Not covered

Lost unsynced writes, full disks, damaged files and slow links, which other suites have. Faults of the S3 server, three faults at once, five replicas, mixed releases, lakes, and tables of over a million rows.
Two slices of a build run at once only if the product chooses to, and nothing here shows that they did.
