# The journal

Each entry records one design decision: the problem, the options with their figures, and what failed. An entry describes its own time, and [the manual](../README.md#manual) describes today.
[bugs/](bugs/) has each bug.

## Measurements and fleets

- [Faults at full size](faults-at-full-size.md)
- [Speed at full size](speed-at-full-size.md)
- [Where the time goes](where-the-time-goes.md)
- [Thirty nights on 400 machines, and a rush hour that failed](thirty-nights.md)
- [Why statements were slow on the second fleet of 400](the-slow-fleet.md)
- [What grows on 400 machines](what-grows-on-400-machines.md)
- [The fleets before 0.8.0](fleets-before-0.8.md)
- [Where a night's seconds go on 6 and 96 machines](a-night-on-96-machines.md)
- [A season on a fleet](a-season-on-a-fleet.md)
- [Statements and lost machines on a fleet](statements-on-a-fleet.md)
- [Bottlenecks on the way to a fleet](fleet.md)
- [Timing a night on an old table](season.md)
- [The baseline, and where the time goes](baseline.md)
- [The columnar pipeline on one machine](one-machine.md)
- [What 400 processes on one machine pay for](many-processes.md)
- [Many nodes on one core](crowded-machines.md)
- [A night's CPU, from a profile of the whole machine](whole-system-profile.md)
- [Parts, as measured for 0.3.0](measurements-0.3.md)
- [The manual's figures before 0.8.0 was finished](measurements-0.6.md)
- [Fleet runs of 0.4](measurements-0.4.md)
- [Scale, as measured for 0.3.0](scale-0.3.md)
- [Other formats and tables, as measured for 0.3.0](shapes-0.3.md)
- [What the fixes since `60131d5` cost in speed](cost-of-the-fixes.md)
- [What the fixes after 0.6.0 cost](what-the-fixes-after-0.6-cost.md)

## The order of jobs

- [Making a missed wait harmless](a-missed-wait-is-harmless.md)
- [The timestamp of an arrival](the-timestamp-of-an-arrival.md)
- [A place on arrival](a-place-on-arrival.md)
- [A removal asks the gateways for earlier batches](removals-ask-the-gateways.md)
- [The fence](fence.md)
- [The commit point](commit-point.md)
- [How a reader knows whether it sees a load](load-visibility.md)
- [One ticket, and one function that says who waits](one-ticket.md)
- [The later import wins](the-later-import-wins.md)
- [A skip beside a removal that has no ticket](a-skip-beside-a-removal.md)
- [A write keeps its place](a-write-keeps-its-place.md)
- [An upload's place](an-uploads-place.md)
- [Keeping a job's place while it frees its table](keeping-a-place.md)
- [Several imports into one table](imports-beside-each-other.md)
- [Loads go before migrations](loads-go-first.md)
- [A transaction or a job](transaction-or-job.md)
- [Several tables in one import](several-tables.md)
- [Splitting the coordinator](splitting-the-coordinator.md)

## Loading each file once

- [What a query hands on](what-a-query-hands-on.md)
- [What a file is, and what a name hands on](files-and-names.md)
- [A ledger of files, and one check](a-ledger-of-files.md)
- [Whether an input is already in a table](is-it-already-loaded.md)
- [Complete listings, and files that are loaded once](listings-and-loaded-files.md)
- [A name keeps its doubt](names-in-doubt.md)
- [A row's provenance](provenance.md)
- [Knowing a file by what it holds](what-a-file-holds.md)
- [What a file cannot tell](what-a-file-cannot-tell.md)
- [What many files cost](what-many-files-cost.md)
- [Copying a table, and listing duplicates](copies-and-duplicates.md)
- [A swap that cannot lose writes](copy-and-rename.md)

## Files and formats

- [AWS's SDK in place of minio-go](aws-sdk.md)
- [Checking an MD5 ETag](checking-an-etag.md)
- [A client's own files](clients-own-files.md)
- [Comparing a writer's conventions across an import](comparing-conventions.md)
- [Splitting CSV](csv-splitter.md)
- [Delimited text of other systems](exporters-text.md)
- [A file's fields in expressions](fields-in-expressions.md)
- [Delta Lake, Iceberg and Avro](lakes-and-avro.md)
- [Finding the files that a manifest names](manifests.md)
- [Hiding an object store's latency](object-store-latency.md)
- [One rule of doubt](one-rule-of-doubt.md)
- [Other formats and tables](other-shapes.md)
- [Reading Parquet pages](parquet-pages.md)
- [Reading files a column at a time](reading-by-column.md)
- [Screening records once for a window](screening-records.md)
- [SET and WHERE in an import](set-and-where.md)

## The cost of a row

- [Fresh pages](fresh-pages.md)
- [The price of a packet](the-price-of-a-packet.md)
- [The price of a bit, and the parts of a large fleet](the-price-of-a-bit.md)
- [The bytes and passes of a row](bytes-and-passes-of-a-row.md)
- [Columns from the file to the page](columnar-pipeline.md)
- [CPU per row](cpu-per-row.md)
- [Halving the CPU of a load](load-cpu.md)
- [The loops that write, verify and check pages](page-kernels.md)
- [Kernels for a row, and a cliff in the sort](row-kernels.md)
- [Sorting a shard](sorting.md)
- [Checking an import's keys against the table](conflict-check.md)

## Scheduling and the shuffle

- [The shuffle: pull or push, direct or relayed](shuffle.md)
- [Push, two hops, a rebuilt index, and the schedule's ends](exchange-designs.md)
- [One scheduler and one exchange for a fleet](one-scheduler.md)
- [Lists of work, and a night's idle ends](lists-of-work.md)
- [The idle ends of a night](idle-ends-of-a-night.md)
- [Fewer guests](fewer-guests.md)
- [Building on beside a loss](building-on-beside-a-loss.md)
- [Who may build a shard](guest-builds.md)
- [One core coordinates 400 nodes](one-core-for-400-nodes.md)
- [Copying staged files](staged-copies.md)
- [Replicating staged files beside live writes](replication.md)
- [Calls between members](member-rpc.md)

## Batches and overload

- [What a tick waits for on 400 machines](late-leaders.md)
- [Recovering from a backlog of batches](recovering-from-a-backlog.md)
- [Gateways route, relays carry, and the loader orders](relays.md)
- [One loader and one tick for each table](ticks.md)
- [Loading waiting batches as one](batches-as-one.md)
- [What a batch costs](what-a-batch-costs.md)
- [Backlogs](backlogs.md)
- [Admission](admission.md)
- [Statements beside a bulk job](live-latency.md)
- [Writes beside a season's jobs](writes-beside-jobs.md)
- [Dividing a node's memory](memory-budget.md)

## Storage, ageing and expiry

- [What a retirement costs when there are many](what-a-retirement-costs.md)
- [An expiry by the heads of runs, and corrections in two passes](expiry-by-heads.md)
- [Retiring a night](retiring-a-night.md)
- [Corrections by their rows](corrections-by-their-rows.md)
- [Loads that delete](loads-that-delete.md)
- [Correcting some columns](correcting-some-columns.md)
- [A budget for upkeep](a-budget-for-upkeep.md)
- [How runs age](ageing.md)
- [The catalog with age](the-catalog-with-age.md)
- [Compaction under nightly loads](compaction.md)
- [Merging runs](merging.md)
- [Reading overlapping runs by column](merging-by-column.md)
- [Packing a page by column](pages.md)
- [Prints of keys, and nights that are never merged](prints-and-unmerged-nights.md)
- [The row encoding](row-encoding.md)
- [Loads as runs of pages](runs.md)
- [A safe point for each table](safe-points.md)
- [The layout of staged files](sst-layout.md)
- [One filter for many runs](union-filters.md)
- [Versions in merged runs](versions-in-merged-runs.md)

## Migrations and checks

- [Writes during a unique index build](index-build-replay.md)
- [Index builds that let imports in, and keep their progress](sliced-index-builds.md)
- [Rewriting a table while it serves](online-rewrites.md)
- [A backfill as a rewrite](backfills-as-rewrites.md)
- [Constraints and backfills as jobs](constraints-and-backfills.md)
- [Generated columns and indexes on expressions](generated-columns.md)
- [CHECK TABLE on a large table](check-table.md)
- [One scan for CHECK TABLE, and none saved in an index build](one-scan-for-a-check.md)

## Standing tasks, backups and the past

- [One mechanism for standing tasks](standing-tasks.md)
- [Pipelines](pipelines.md)
- [Changefeeds](changefeeds.md)
- [Backup, restore and export](backups.md)
- [Backups that restore, and undos that stop at their own job](backups-that-restore.md)
- [Telling a restore from other writes](restoring.md)
- [The recent past](the-past.md)

## SQL

- [Who owns the rules of accounts](accounts.md)
- [Salting passwords without locking drivers out](passwords.md)
- [Views](views.md)
- [A hot row](a-hot-row.md)
- [Cheaper statements](cheaper-statements.md)
- [Small statements](small-statements.md)
- [Correcting a collation's weights](collation-weights.md)
- [The gateway has its own command loop](command-loop.md)
- [Where the engine's answers are corrected](dialect.md)
- [A job's rows from any query](jobs-from-queries.md)
- [Large queries on all nodes](large-queries.md)
- [Locking reads are validated, not locked](locking-reads.md)
- [Joins, sorts and groups of a million rows](long-scans.md)
- [Where MySQL 8.4.2 contradicts itself](mysql-contradicts-itself.md)
- [One evaluator for statements, jobs, CHECKs and defaults](one-evaluator.md)
- [Who plans and runs a query](planner.md)
- [Running filters and aggregates on the nodes](pushdown.md)
- [BIT, FLOAT(M,D), utf8mb3 and ascii as narrowed types](narrow-types.md)
- [The types of results](result-types.md)
- [Before and after a mistaken DELETE](after-a-mistaken-delete.md)
- [Writers of a hot row wait their turn](row-queues.md)
- [One budget for SQL's memory](sql-memory.md)
- [Writes start from the stored row](sql-writes.md)
- [Who begins, commits and retries a statement](statement-lifecycle.md)
- [Schema changes and accounts are taken before the engine plans them](statements-before-the-planner.md)
- [Temporary tables, and transactions that grow with memory](temporary-tables.md)
- [One statement, one order of ties](ties.md)
- [Who ends a transaction](transaction-ends.md)
- [All of a statement is heeded or refused](whole-tree.md)

## Members and faults

- [How long a node is behind](how-long-a-node-is-behind.md)
- [Cluster version 8](cluster-version-8.md)
- [How near the tests come to their limits](margins.md)
- [What a statement waits for beside a lost zone](waits-beside-a-lost-zone.md)
- [A restart while a member is away](a-second-fault.md)
- [Starting 1,000 nodes against small metas](busy-metas.md)
- [One cluster version](cluster-version.md)
- [Crash loops](crash-loops.md)
- [A damaged store is replaced whole](damaged-files.md)
- [Damage that no block checksum shows](hidden-damage.md)
- [A name or an address is not an identity](identity.md)
- [The last moments, and a second catalog](last-moments.md)
- [Lost data is said aloud](lost-data.md)
- [One certificate for all members, checked by a fixed name](member-credentials.md)
- [Proving a meta's copy whole, and a catalog that cannot stay full](meta-checksums.md)
- [One health function, and a frozen zone](one-health-function.md)
- [What the fault suite found: members that half work](partial-faults.md)
- [Repair and growth](repair-and-growth.md)
- [Restarting a meta on a disk that may be old](restarting-metas.md)
- [Sharding and placement](sharding-and-placement.md)
- [Restarting a meta on slow disks](slow-metas.md)
- [Who finds a slow node](slow-nodes.md)
- [Moving a replica without giving a machine two votes](swapping-voters.md)
- [Timestamps, and how nodes reach the catalog](timestamps.md)
- [A restarted replica's disk is not trusted](untrusted-disks.md)
- [What nodes share, and what fails together](zones.md)

## Testing and reviews

- [A tester's store that serves only ranges](a-testers-store-that-serves-only-ranges.md)
- [A cluster on a virtual clock, and a model of every pair](a-cluster-on-a-virtual-clock.md)
- [Simulating the protocol](simulation.md)
- [The promises beside ticks and retirement](promises-beside-ticks.md)
- [The testers' bug scripts on 0.8.0](bug-scripts-on-0.8.md)
- [The check of 0.8](the-check-of-0.8.md)
- [The check of 0.6](final-fault-check.md)
- [The fault suites' results for 0.3.0](fault-results-0.3.md)
- [Testing syncs and full disks on real file systems](power-and-full-disks.md)
- [How many test packages run at once](scheduling-the-suite.md)
- [Tests that proved less than they seemed to](strict-tests.md)
- [A checker that excuses only what it is told to](stricter-checker.md)
- [A second opinion on 0.6](a-second-opinion.md)
- [Contradictions in the manual of 0.6.0](contradictions-in-0.6.md)
- [What became of the bugs that were known at `60131d5`](known-bugs.md)
- [Leads after 0.6.0](leads-after-0.6.md)
- [Stalls and bounds that were known in 0.6.0](stalls-and-bounds-after-0.6.md)
