# One mechanism for standing tasks

## The problem

A new user needed a cron of their own for everything around a load: polling a folder, expiry, backups. Pipelines, events and changefeeds each need a record, one node that
runs it, a takeover, and a promise that a node which was thought lost does nothing afterwards. The last is the hard one. An event runs *any* statement, so its fence must reach commits,
jobs, ticks and schema changes, which are four different paths.

## Options

| Option | Why not, or what it gains |
|---|---|
| A task is a job that never ends | Jobs already have epochs and takeovers. But a job's epoch fences only its own writes to the catalog, and not a commit or another job. Running jobs also shorten every node's polls, and have a stall limit. Not built. |
| A new hold, passed through transactions, submission, ticks and migrations | A second copy of a check that each of those paths already makes for `GET_LOCK`. Not built. |
| **The owner holds a named lock, whose token is the epoch** (1c7cfc2b) | The commit path needed two lines in the session. The lock's name has a capital, which `GET_LOCK` folds away, so no client can take it. |

The lock was not enough for jobs. A client's lock changes hands only once it is free, so no job can be submitted under it while the taker's write is on its way. A task's epoch ends
while its lock is held, and that write only peeks at the jobs, or it would lose to every batch. So a job can slip between its read and its commit. Publication therefore checks the
lock too, and the next owner sweeps again before it starts. `TestAJobThatEscapesTheEndOfItsTasksEpochCannotBePublished` forces that race.

A backup that has begun to write its manifest cannot be fenced, since the store knows no epoch. It is left to finish under any coordinator, and the next run waits for it.

Lag and errors could have been written to the catalog at each poll. Each revision costs readers a confirmation of their leader, so they stay in the owner's memory, and SHOW asks it.
That also tells at once of an owner that is silent, before its lease has lapsed.

An event's job ends with its owner. To let it go on would save a long backup from a restart, but PAUSE would then need a second way to stop it. This is among the known issues.

## Wrong guesses

- **That a lost run's test showed the fence.** It passed with the lock taken out: the old owner heard of the new epoch, and cancelled its statement before that could commit. A hook now holds the cancellation back, and the test fails without the lock (46011e53).
- **That the node with the fewest tasks is the right heir.** A node that reaches only the metas keeps its lease, and would take the same task back for ever. One that lets go unasked now comes last (46011e53).
- **That any due time can be stored.** `EVERY 900000000 MONTH` gave a year that the encoding of times refuses, and with it all of that node's tasks showed as "does not answer". Due times now end with the year 9998.
- **That the engine could read an interval.** It refuses units such as `HOUR_MINUTE`, so the schedule has its own table of them.
- **That months could pass on the virtual clock.** Two hours of one node took 13 s, so a month would take over an hour. See below.

From memory of its source, MySQL counts every interval by the zone's clock, which leaves out an hour each autumn. That is wrong for a backup every five minutes, so only whole days and months go by the clock here.
Errors, notes and the text of SHOW CREATE EVENT were compared with MySQL 8.4.

## What no lock reaches

Statements that control a job, a node or a pipeline's files now check the lock in their own write. ACCEPT LOSS, GIVE UP META, FINISH UPGRADE and KILL act outside one such write, and an event refuses them (2b68d7bf).

DROP BACKUPS removes objects from a store that knows no epoch. A check before each removal leaves a gap, and to refuse it would end pruning. So once it has chosen its backups, it records its place and time under the lock.
A new owner that finds the record makes the same drop before any run begins. Backups' names are never used again, so a late removal finds nothing.

A password in a body could have been masked where it is shown. But the catalog and each backup would still have it, and a dump would restore the mask. It is refused.

## Backups that need no help

Chains already end by themselves, but DROP BACKUPS took only a fixed date, so nothing could prune on a schedule. It now takes an expression.

`TestScheduledBackupsAndExpiryNeedNoHelp -backup-weeks 10 -backup-every 1s` keeps the counts of ten weeks, 20,160 backups with expiry and pruning, in 5.6 virtual hours on one node. So it says nothing of
what goes by real days, such as the 50 hours of a base. No run failed or was skipped, and the last backup restored the table's rows.

| Week | Backups kept | Their size | The catalog's file | Heap of node and meta | Processor time of the week |
|---|---|---|---|---|---|
| 1 | 2,017 | 239 MB | 66 MB | 84 MB | 194 s |
| 3 | 6,049 | 716 MB | 57 MB | 92 MB | 249 s |
| 6 | 6,046 | 715 MB | 66 MB | 97 MB | 288 s |
| 10 | 6,042 | 714 MB | 74 MB | 123 MB | 277 s |

The heap's rise was not traced. The table is tiny, so the 118 kB of a backup are its records, which name the whole chain.

Months of the clock can pass after all, if the members are stopped for most of each day. `TestTheManualsEventsGoThroughTheCalendar -backup-days 125 -backup-uptime 10m30s` runs the manual's three events as they are written, with three backups a day.
Planning it showed that a chain ended only at 2,016 backups, so a daily event would have pruned nothing for five years. An event's chain now also ends after a week (1a453f7a).
From day 40 on, the store had 93 to 111 backups of 30 to 36 days at each tenth day, and the table 91 days of rows on each. The last backup restored them. The longest run with no stop was one day.

On real processes, with nine events due each second and 16 kills, stops and freezes of nodes and metas in 110 s, every `succeeded` run had one effect, no `failed` one had any, and none came after a later run's.

## Profiles

The option could travel inside each file's record, or choose a view of the node's sources where a job begins to read. The view won, since plans pack their files and a lost field would have fallen back on the
environment unnoticed. A missed call would too, so a test runs every statement on nodes whose environment names no store.

Naming a profile to the AWS SDK is not enough. The environment's endpoint and region still win, and a profile with no keys falls back on the machine's role, so one partner's keys could go to another's store (f445bd14).

## A bad row's text

Noting where each record ends would cost every good row a store in the hottest loop. Instead the window is cut a second time, only as far as a bad row in it calls for.
The text's limit shrinks as `max_bad_rows` grows, from 4 KiB to 200 bytes, since a coordinator holds all of them. A job that a fault has ended lists none, or a pipeline's second try would list each row twice.
