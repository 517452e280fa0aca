# The check of 0.6

This release lets imports share a table, and adds backups, the past, row queues and queries on all nodes. Each came with tests by its own author, and those try one feature at a time.
So a model that wrote none of that code wrote [`test/promises`](../test/promises/doc.go) from the manual. It races them all on one table, in the release build, while members fail.
It found one loss of data, [in backups](#a-backup-that-was-taken-over-lost-imports), which is fixed, and one wrong flag, which is not.

## How it judges

A table's rows come in batches, and only the few batches of one *story* can be in each other's way. So each story has a model of three fields, and Porcupine looks for an order of its steps and of all reads.
One model of the whole table was not built: with 16 imports open, the search could try every subset of them. A separate rule requires that snapshots agree on the order of different stories' batches.

| Promise | Checked by |
|---|---|
| Of imports that want one key, file or label, exactly one wins | Three at once, by IMPORT, LOAD DATA, `import --local` or a transaction. One may be spoiled or cancelled. A refusal needs a rival that is stored. |
| A snapshot has all of an import or none, and never loses it | Each batch's count and sum in every read; every field at the end, and CHECK TABLE |
| Corrections and DELETE jobs act at one moment | Races on the same rows, and the DELETE's count |
| A new unique index, CHECK or NOT NULL is exact, and is not starved | Imports that it would forbid, pauses, and batches that keep coming until it ends |
| A large query is never partial | A GROUP BY of one group a row, a join and a window must each give the same tallies |
| Backups, exports and AS OF are snapshots | A restored table or an export counts as a read during its job, and AS OF as one within 15 ms of its time |
| UNDO and UNDROP | A correction and an import are undone and the label used again; the last read may follow an UNDROP |
| Waiting for a row loses no update, and mixes no snapshots | Six clients take numbers from one row, and keep a second row equal to it |

31 doctored records must each be caught. With `-without no-search-for-rivals,no-unproven-load-check,no-search-for-rival-files,no-removal-spared`, 5 of 14 rounds failed, with doubled files and duplicate keys.
A shorter run of 6 rounds had not noticed those guards, and neither run tells them apart.

## Results

Each run had two clusters on 8 cores that other tests also used, at load averages of 120 to 200 on 32 cores. A request is a statement, a transaction or a command.
A first run of 60 s is left out: its client took a failed job's row for a success.

| Product | Seed | Rounds | Requests | Faults | Wrong answers | Longest request, s |
|---|--:|--:|--:|--:|---|--:|
| `1d6e7b5f` | 2 | 34 | 4,926 | 23 | None, once [the model was mended](#what-else-it-showed) | 32 |
| `3a5de54b` | 3 | 57 | 9,457 | 49 | None | 23 |
| `13f6a42f` | 4 | 44 | 6,837 | 41 | None | 47 |
| `52051434` | 5 | 30 | 4,741 | 32 | **A restore lacked two imports** | 85 |
| `5378bd6c` | 6 | 37 | 7,077 | 45 | **A restore had 17 of an import's 174 rows** | 52 |
| `7c004974` | 7 | 53 | 8,309 | 47 | None | 47 |
| `47663af6` | 5 | 57 | 8,912 | 48 | None | 60 |
| `f84695e0`, one cluster | 5 | 11 | 1,901 | 7 | None | 13 |
| `e038a42b` | 10 | 47 | 8,013 | 48 | **A label's only import said `attached`**, with the right rows | 52 |

No job gave up, and none of these requests took 2 minutes. The check does not judge the promise's 30 s, since most jobs also wait for others.

## A backup that was taken over lost imports

A backup asked the workers about a table's history before it had saved its snapshot. If its coordinator was lost just then, the successor took a later snapshot, but the workers kept the table's earlier definition.
They left out the imports that had been published in between, while the manifest said that those were in. So no later backup of the chain had them either, and RESTORE and CHECK TABLE both succeeded.

It showed in three runs, one of them the short one without guards. The first guess was the new path of small imports, since only such were missing. The backups' row counts showed instead that exactly those between
the two coordinators' starts were. `7c004974` keys a worker's session by the whole definition. No release had the bug.

## What else it showed

- A DELETE that runs as a transaction now commits across an import's publication, and leaves that import's rows. The model called this impossible three times; the logs showed two of those DELETEs to be transactions, and the third was not looked up.
  It is snapshot isolation, so the model now allows it, but not to a job.
- An import's reply says `attached` = 1 for its own job, if its node pauses after recording that job and another takes it over. `fence.Submit` had one flag for both cases, as in 0.5.0. Now only the path that finds a label sets `Job.Attached`.
- One read got 1038 with "try again", as the manual allows when others hold a node's memory. The client called that unexpected, and now retries.
- Only 7 of 45 DELETEs in one run became jobs, though most were large, since a running backup or build made the table count as busy. `b1e81a18` changed that.
- An UPDATE that changes a unique value takes a round trip for each row, as in 0.5.0. For 3,000 rows that was 4.9 s, against 0.34 s for another column, and 105 s once beside a lost zone. The check's UPDATEs have since been smaller.

## Not checked

- Two faults at once, old or full disks, flipped bits, slow links and clock jumps, which `test/faults` and `test/disks` try. Tables of over about 500,000 rows, and object stores.
- That a lost zone's replicas were rebuilt: only the answers meanwhile, and that `status` says safe afterwards. Five replicas, rolling upgrades and `accept-loss`.
- An UPDATE as a job, the undo of a DELETE, FROM TABLE, SET and WHERE, backups of databases or the cluster, a restored table's labels, DROP BACKUPS, and privileges.

## Changed fault tests, read a second time

| Change since `69cd8785` | Verdict |
|---|---|
| The checker and the simulation let imports, and one DELETE, hold a table together | Looser by just what the manual now allows. Migrations and other jobs are still excluded, and twin imports are new. |
| The simulation lets a transaction commit across a publication, and the mutation of that guard is gone | It follows the product. The rules on lost updates, phantoms and duplicates still judge such a commit. |
| The simulation lets any load pass a job that waits for an older sharer | Looser than the manual, which allows it only up to 64 MiB. |
| Fault, disk, link and replication tests set `StagesFiles` | As strict for staged files. The default path of small imports has only the five trials of `ba72d246`, and this check. |
| The sabotage of a replacing import also turns sharing off | It still shows that the checker notices, but no longer on the default path. |
| A rate-limited build's rivals are sent once it has ended (`60ea8f93`) | As strict as 0.5.0 for the build's time, but these rivals no longer wait through the fault. Beside them the build had taken 60 s, against a limit of 47; it was not timed beside them with no fault. |
| A long build fails in an outage, and leaves a paused job | Stricter: promise 4 holds as released. DROP TABLE and CANCEL during that outage are no longer tried. |
| A key that came and went fails only a job that holds its table; the UPDATE past a transaction's limit has a LIMIT | As strict, for documented changes. |
| A build's time no longer excuses the loads that passed it; two known bugs must not show; the simulation must notice one more guard; the way out of full disks has no overdraft | Stricter |

# The check of 0.4's final code

The last product commit is `2fc5c65`. The check ran on `083165c`, found a broken promise, and ran again after the fix (`3440c53`).
It ran [once more](#after-bulk-work-rests-again), with fewer trials and no violation, on `2fc5c65`.
No run saw a wrong answer, a lost write or a partial job. All that failed was time, and [is listed below](#what-failed).

## What is promised, and what checks it

[The checker](stricter-checker.md) judges what clients sent and got, and shares no code with the product.

| Promise | Checked by |
|---|---|
| 1. An import is all or nothing | Every stored field against the files; one moment of appearance for counts, look-ups and the job's row. Also for 600 objects that are read ahead of the claim. |
| 2. A unique index is exact | Every entry against the rows, duplicates tried during and after the fault, and CHECK TABLE with no warning. |
| 3. An index change waits; reads and writes go on | No migration inside a job's hold, no 1205 for a row, and some node serves in any 30 s. |
| 4. A job ends within 2 minutes, and with one member lost succeeds at most 30 s late | Every job's outcome and time, and a migration after it, also in crash loops and for jobs of several seconds. |
| A confirmed write lasts, a refused or killed one leaves nothing, reads are linearizable, transactions atomic | Porcupine, and the final contents, again after the next fault. |
| Of a write and an import that want one key, one wins | Inserts of the import's keys, against the job's outcome. |
| A job has one outcome; a label loads once; errors say what to do | Every poll and every error. |
| `on_duplicate`, `replace_where` and a large DELETE act at one moment, undo no write, and count their rows. The last input row wins, or the first. No second row is removed for a unique value. | A model of the six jobs, beside writes to 24 of their rows. |
| FROM TABLE reads one snapshot | A copy of the table while it is written and corrected. |
| A statement that waited acts on the table that has the name | A swap, an import, an index and a TRUNCATE behind a job. |
| Damage on one disk changes no answer | A bit or a tail of any sort of file of a node or a meta, at a restart during a job. |
| When `status` says safe, one member may go | Each trial on one machine strikes after it says so. |

Two parts of the product had moved out of the faults' reach:

- Since `d86b8bc` a small correction is linked unpacked, and every correction of `test/faults` was small: 180 of 180 links in a counted trial.
  No fault met a run of deletions or its purge. Two variants now have five times the rows (`09053e8`). Their `replace_where` is linked as runs on all shards, and their DELETE on a third.
- No test's cluster had nights enough for a union filter. One now imports 800 duplicates after the filters are kept, flipped, cut or deleted (`443297e`).

## Results on one machine

All seeds were new, at load averages of about 40 to 140 on 32 cores. No trial missed its job. A time runs from the fault until a client has seen the job's end and counted the table.

| Fault | Trials on `083165c` | Worst, s | Trials on `3440c53` | Worst, s |
|---|--:|--:|--:|--:|
| Kill or stop | 31 | 14.0 | 23 | 3.2 |
| Crash loop | 41 | 15.5 | 28 | 4.8 |
| Pause, or a cancel | 36 | 5.3 | 23 | 4.0 |
| Partitions; lost, late and repeated calls | 60 | 10.4 | 42 | 14.3 |
| Slow processor | 5 | 10.2 | 3 | 4.4 |
| Slow link | 9 | **32.8** | 5 | 29.9 |
| Clock jump | 15 | 3.9 | 6 | 1.3 |
| Damaged file or transfer | 38 | 18.3 | 29 | 13.1 |
| Empty, old or full disk | 22 | 3.2 | 21 | 4.4 |
| All members killed | 10 | 13.7 | 5 | 10.1 |
| Majority of metas lost, for 5 to 20 s | 4 | 18.9 | 3 | 20.1 |
| Majority of a shard lost, to the abort | 7 | 93.0 | 17 | 64.0 |
| **All of `test/faults`** | 278, 1 failed | | 205, none failed | |
| Of those, in a correction; a large one; a purge | 105; 31; 22 | | 98; 27; 21 | |
| Power loss on ext4 | 48 | 19.1 | 27 | 15.1 |
| Full disk on ext4; the worst are aborts | 16 | 43.0 | 12 | 43.0 |
| Hung disk on ext4 | 8 | 6.5 | 6 | 5.2 |
| **All of `test/disks`** | 72, none failed | | 45, none failed | |

The seeds began at 10000, 11000, 12000 and 13000 on `083165c`, and at 14000, 15000, 16000 and 17000 on `3440c53`. One more trial (12077) was cut off after 10 s by its run's time limit, and is not counted.
Before that, 250 fault trials and 42 disk trials had passed on four commits from `5c15eae` to `9f61e0c`.

## Results on separate machines

Five two-core machines ran five nodes, three metas and 8 shards, and a sixth the clients and the object store. `judge run --corrections` had three lanes, under a `bulk_rate_limit` of 500,000.
In four minutes came 14 faults, two of each kind: power loss of one machine and of all, a partition, a one-way partition, a pause, a crash loop and a damaged MANIFEST.

| Code | Rounds | Faults that hit a job | Worst, s | Verdict |
|---|--:|--:|--:|---|
| `5c15eae` | 7 | 12 | 10.9 | No violation |
| `083165c`, other data and victims | 7 | 13 | 67.3 | **Five violations of time**, all in one round |
| `3440c53`, the same data and victims | 7 | 12 | 30.1 | No violation, narrowly |
| `2fc5c65`, the same data and victims | 7 | 11 | 19.6 | No violation |

On `3440c53` the worst job was again the DELETE that scans. It met two faults, a damaged file and a pause, and passed only by the time of an undisturbed import, which the checker adds to the 30 s.
The changes since `083165c` are for other causes, so the clean runs do not undo the failed one.

## After bulk work rests again

`2fc5c65` has bulk work rest while timers are late, which could make a job miss its time. No limit or workload of the check changed, and nothing was run twice.
On one machine the seeds began at 18000, and the load average reached about 120.

| Trials | Count | Failed | Worst job that succeeded, s | Worst abort, s |
|---|--:|--:|--:|--:|
| `test/faults` | 79 | 0 | 24.3, in a network fault | 43.1, a shard's majority lost |
| `test/disks`: 27 power losses, 12 full disks, 6 hung ones | 45 | 0 | 14.9, a power loss | 40.2, a full disk |

No trial missed its job. Of the 79, 24 struck a correction, six of them a large one and one a purge. Only one lost a shard's majority.

On separate machines the plan was rebuilt from the last run's records, with the same victims and order and about the same gaps. All 11 jobs that were hit succeeded; the worst met a power loss of all.
The script that waits for the load gave up after 2 minutes, about 25 s before its end, so a first verdict covered five rounds. The table's is of all seven, from the same run.
The faults met the jobs at other moments than before, so 19.6 s against 30.1 shows no gain.

## What failed

**A job outlasted the 2 minutes after many nodes were lost: a bug.** Two trials passed, but took 69 and 93 s to abort, where 48 had been usual. The log showed a round of 15 s for each lost node,
and no trial that loses a majority has more than five. With all nodes but one killed, an abort took 122 s of 9 nodes and 139 s of 12. With 5 of 9 and 8 of 12 it took only 75 and 58 s, which at first seemed to disprove the cause.
After [the fix](partial-faults.md#many-nodes-lost-at-once) the first two took 62 and 60 s, and 11 of 12 paused took 62 s; one run each.

**On separate machines, four faults met one job.** A DELETE that scans shared the rate limit with two to four other jobs, and lost work to a damaged file, a pause, a partition and a power loss of all, 15 s apart.
It succeeded 78 s after it began. The checker times each fault as if it were the only one, and reported the first three. On one machine, with the same limit and sizes, such a DELETE took 5.1 s alone and 16.6 s
beside two other jobs (5.3 and 15.3 s in that run), and 20.4 and 22.2 s with one damaged file. So the rig's faults were probably too close for its jobs; the job showed no progress figure that could prove it.
The other two violations say that no migration got the table within 2 minutes. No client had sent one, and the next job had the table within 0.3 s. Neither the checker nor the plan was changed.

**A slow link took 32.8 s** (variant seed 12055). The job waited 20 s behind an index build, and then took 13 s. The manual allows this, and the checker does not. It was not fixed, and can fail a run again.

## Not covered

- By faults: more than six nodes, but for the runs above; jobs of minutes; merges and union filters of real size; the scrub and its vote; upgrades; torn blocks.
- Large corrections on a slow link or processor, and the time of a FROM TABLE copy that runs beside the struck job.
- Left to other tests: SERIALIZABLE and locking reads, privileges at a waiter's turn, `skip_loaded` and the reload guard, bad rows and dry runs, giving up a member,
  a full catalog, memory limits, formats, listings on other stores, and the step from a DELETE that is too large to its job.
- Every cluster ran a build with test hooks.

## Changed tests, read a second time

| Change | Verdict |
|---|---|
| The sabotage test waits for one write (`e00f690`) | Stricter: the checker must do with less evidence. |
| Shared steps of the workload (`a62ed77`); a session for each package (`4ef2699`) | The same statements and limits. An exit code or a kill still fails the package. |
| `altered-entry` moved with its code (`87b51d1`); the purge's race has other sizes | As strict. Three tests need the mutation to strike, and the race's test fails 3 of 3 times without its lock. |
| Error 1038 comes from a window function | As strict. Sorts now spill, and have a test of their own. |
| Two damaged stores are stopped, not killed (`463641d`) | Weaker, and it probably hid the bug that `97f8976` fixed. The kill is back, and passed 22 of 22 runs. |
| A generated statement is judged again on tables without keys | Weaker for an upsert, whose missed duplicate it would excuse. Tightened (`9c650e4`). |
| The backed-up link is throttled once its job runs (`6935aa6`) | Weaker, on purpose: nothing tests a link that is full before the job, [which stays open](#a-slow-link-on-a-busy-machine). |

# Three bugs that 240 faults did not show

0.2.0 had passed 240 faults, and 0.1.0 had passed 540. Two more runs of 600 then found three bugs, each once.
The code behind all three was in 0.1.0. So one clean run of this size says little about a race that strikes once in a thousand faults.

| Run | Code | Load average | Failed trials |
|---|---|---|---|
| 1 | `73d8860` | up to 121 | Seed 9 |
| 2 | The same, with the first fix | up to 192 | Seeds 503 and 131. Seeds 493 and 332 never hit their jobs. |
| 3 | `b88575d`, with the first two | up to about 150 | None. Seed 227 never hit its job. |
| 4 | `f77f201`, with all three | up to 127 | None |

[The results](fault-results-0.3.md#results) are of a later run. Each cause below was read from the logs and the code, since a seed doesn't fix the timing.

## A log cut under Raft

Seed 9: a node that was catching up after a partition panicked with `error scanning unapplied entries`. The job had already succeeded.
A replica applies a batch in runs, and truncated its log as far as the last run. Raft hears only of the whole batch, and a campaign reads
the log from there. The log is now cut no further than Raft knows to be applied (`b88575d`).
`TestCampaignHalfwayThroughABatchFindsItsLog` panics with the same message without the fix.

## A file deleted before its end was durable

Seed 503: a node on an old copy of its disk could not apply an entry of three shards, for the 2 minutes that the trial waited.
A write that meets a prepared load looks into its files. An abort frees them without a sync, and the sweep deleted them on every replica.
The crash took the node back to before that write, and nobody had the files for its replay. Four other shards got a snapshot by chance.
Nothing in this needs an old disk: a power loss of all members could strand every replica. None of 84 such trials did.

The sweep now syncs the store first (`b88575d`). `TestFileStaysUntilTheCommandThatFreedItIsDurable` fails without that.

## A commit that was called refused

Seed 131: a node got SIGTERM, and answered a transfer with 1297, which says that nothing was done. The transfer was stored.
An [earlier fix](partial-faults.md) made every statement that a stop interrupts retryable, though the interruption can come after the commit.
Now only a read gets 1297 there, and anything else 1180 (`f77f201`). `TestStoppingNodeCallsOnlyAReadSafeToRepeat` checks the codes, but does not reproduce the race.

## The test's own flaw

A rate limit holds a job in its build phase. Packed files have fewer bytes, so the phase had become shorter than a fault takes to set up on a crowded machine.
The build's limit is now a third of what it was, and stays until a client has seen the job running after the fault. That wait counts in the job's time.
That was not enough for seed 227, so an index build that is struck while building now has five times the rows. All 21 such seeds then hit at once.

## What the checker missed

On separate machines the checker passed 11 clock jumps. Counting the causes of aborts in the nodes' logs showed 61 imports denied during the jumps:
S3 refuses a request signed an hour off, and one node's 403 fails the job. The checker required success only of a job that it saw running when the fault began.
Both have since been fixed: [the checker](stricter-checker.md), and the node, which now signs by the store's clock (`ff89def`).

## A recovery that nobody counted

A run on separate machines (`908952d`, 54 of 70 faults hit a job) ended with one violation: a job "never ended" after a power loss of all five.
It had been published 6 s later. A recovery is timed until a client can count the table again, but four counting clients hung for 15 s on dead connections,
the fifth was in another statement, and the round ended first. The one-machine trials already waited for a count. Since `783d359` these rounds do too, with
the checker unchanged. The same two plans then hit only 48 jobs, so a third of 200 s followed.

# The first check of 0.4

0.4 replaced the import's pipeline, scheduler, transport, failure detection and staging, and added jobs that remove rows.
[The checker](stricter-checker.md#judging-jobs-that-replace-and-remove-rows) was extended from the manual alone, and shares no code with the product.

## What it found

| What | How often | Cause | Fix |
|---|---|---|---|
| A read missed a live row that nobody wrote | 7 of 60 correction trials that keep old versions for 2 s | A purge replaces a run by Pebble's `IngestAndExcise`, and the excise shows before the file does. With Pebble alone, 8,493 of 335,042 iterators saw neither. | `3f086c1` |
| Every DELETE failed in a session with no current database | Always, but only under `judge`: the trials' sessions have one | The engine tried to make a TRUNCATE of the planner's bare DELETE. | `09f7fa3` |
| After a slow link had healed, reads took up to 30 s and jobs failed, for minutes | 6 of 6 repeats of such trials | Raft sends a lagging follower its probe again at each answer to a heartbeat, and every read makes one. A leader sent 670 MB for a database of a few, and held the group's lock for most of the time. | `97d7294` |
| A job was aborted, though only one node was at fault | 1 of 495 trials | After a lost output the scheduler waited for every running unit, also one on the node with no lease. | `b2420a9` |

Wrong guesses: dropping the engine's TRUNCATE rule did nothing, since simple writes have a list of rules of their own. And a node that never served after a power loss
looked like a fifth bug. The test binary had been rebuilt during that run, across a renamed field of a call. Each wide run now had its own copy of the tree.

## Results on `b2420a9`

One run of 15 minutes, stopped by the clock, on 32 cores that also ran other tests (load average 120 to 330). No trial failed, and none missed its job.
A time runs from the fault until a client has seen the job's end and counted the table. The aborts are 10 cancels and the 10 lost majorities.

| Fault | Trials | Succeeded | Median, s | Worst, s |
|---|--:|--:|--:|--:|
| Kill or stop | 43 | 43 | 1.2 | 13.1 |
| Crash loop | 31 | 31 | 2.2 | 11.5 |
| Pause, or a cancel | 46 | 36 | 2.2 | 20.2 |
| Partitions; lost, late and repeated calls | 73 | 73 | 3.5 | 13.5 |
| Slow processor | 7 | 7 | 5.1 | 13.2 |
| Slow link | 10 | 10 | 10.2 | 28.5 |
| Clock jump | 21 | 21 | 0.7 | 12.1 |
| Damaged file or transfer | 41 | 41 | 3.0 | 16.9 |
| Empty, old or full disk | 32 | 32 | 1.7 | 15.4 |
| All members killed | 9 | 9 | 8.1 | 18.3 |
| Majority of metas lost, for 5 to 20 s | 9 | 9 | 14.0 | 20.8 |
| Majority of a shard lost | 10 | 0 | 47.5 | 48.0 |
| **All** | 332 | 312 | 2.4 | 48.0 |

Of these, 80 struck a correction, 33 a long job, 13 a quick import of 600 objects and 12 a queued swap.

Beside it, 127 trials on real file systems passed: 43 power losses (13 in corrections; worst 39.9 s), 54 full disks (3 aborts; worst 43.0 s) and 30 hung ones (7.5 s).

On five two-core machines, with a sixth for the clients, 15 faults struck 16 rounds: power losses of one and of all, pauses, partitions, crash loops and damaged manifests.
Ten hit a job, and the slowest of those took 7.8 s. No promise broke, and each of the 24 jobs that failed had a planted duplicate.

## Results on `fb73c6a`

Two more changes for slow links followed, and three minutes were left to check them on one machine. 94 fault trials and 17 disk trials ran, and none failed.
The worst times were 17.1 s with one member lost, 29.3 s with a slow link, and 47.9 s to an abort. The two slow-link seeds that had been late each passed once.
On separate machines `fb73c6a` then met 11 faults of the same kinds, of which 8 hit a job. All 8 succeeded, within 6.4 s, and 13 rounds broke no promise.

## What stayed open

Both are of time alone, and neither showed in the runs above, which are too small to rule them out.

- With a link of 1 Mbit/s under the corrections' heavy reads, 2 of 9 trials were late (33 and 37 s) with trial versions of the last two fixes. In one the node never judged its
  link slow, and two jobs that it coordinated were aborted after a minute. Why it did not is unknown. At a load average of 300, with only the first of those fixes, one such job took 120.5 s.
- A coordinator that runs a tenth of the time keeps its job. A small import took 37 s so, once, at a load average of 200.

## A slow link on a busy machine

Inside the whole test suite, at a load average of 200, seed 33 was twice late (36 s before `fb73c6a`, and 32 s with it). The second time the coordinator took 24 s to judge its
link slow. An echo is given up after 1.5 s, and had to be ten times the loopback and the peers' echoes, so nothing could be proved once those passed 150 ms; the node then
rested for 4 s. A lost echo now needs only three times, and brings no rest (`2775766`). The logs did not show those timings, so this cause is inferred; they now do.
The whole suite, with its fault and disk trials, then passed once. So did 61 more fault trials of new seeds (worst 48 s, to an abort),
and 7 rounds on separate machines with 6 faults, of which 4 hit a job (worst 2.3 s).

That cause was not the main one. Seed 33 was late again (52 s), and the new log lines showed the peers' echo at 1.5 s three times, and then at 2 ms. The peers were
never slow. The node asks them for their times over the connection that it shares with them, where the answer waited behind the rows of its own clients' reads.
After 10 s the node took no answer for a lost echo, and began again. It now also asks both peers on new connections, and again every 3 s.
`TestNodeJudgesItsLinkThoughItsConnectionsAreBackedUp` backs a link of 1 Mbit/s up with 200 readers. Before, 4 of 4 runs had no verdict in 30 s. After, 24 of 24 had one in 6.2 to 10.4 s.
A node whose link is already that full may still hear of a job late, and it does not measure until then.

## Tests that failed by chance

| Test | Cause | Change |
|---|---|---|
| The judge catches writes that ignore a replacing import | It waited 60 s for 200 updates, which took 25 s inside the suite. With its cluster starved on one core it failed alike, at 15 updates. No write hung in 24 other runs. | It waits for one update and a poll after it. Without the poll the judge rightly ordered the update after the import, in 1 run of 6. |
| Any that runs clients or Raft in its own process | Linux's autogroups give each session one share of the processor. Each member is a session, and all test programs together were one. | `make test` gives each package a session. |
| A flipped bit in a meta's database is found or harmless | Three real gaps: a raised compaction point, a lost record of a member, and keys out of order in a bucket too small for bbolt's check. | The inspection finds all three. |
| Two stores that don't open are rebuilt | A replica that waited for its peers counted ticks, but not its idle log, and after 3 s called that stuck. A damaged node that asked later waited for ever. The first guess was a log ahead of the third node's, which can happen too. | The wait no longer counts. The two are also stopped in order. |
| Joins stop looking up | The count that the choice rests on is given up after about 100 ms. | A hook lets the test wait for it. |

Of the suite's 101 CPU-minutes, the fault trials took 34, the simulation 24 and the disk trials 10. A profile of all members was flat, with no idle loop in it.
It once filled a disk that had 16 GB free, since etcd held 128 MB of log in advance for each meta. That is now 32 MiB, and the suite's folders came to 9.5 GB near their peak.

`TestSlowFollowerDeposesNobody` and `TestEveryReplicaMovesBetweenPrepareAndPublish` had each failed once, and did not again in 63 and 16 runs beside the suite.
The first times a pause in its own process, which the shared session may have stretched past Raft's timeout. That is a guess.
