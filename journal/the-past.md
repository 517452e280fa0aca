# The recent past

## Problem

A wrong import, correction or DROP was final, and versions were kept for two minutes. Mistakes are found the next
morning. No option called rejected below was built or timed.

## Old definitions: `9238df3a`

A reader of the past needs the table's definition and its last load at that time. Both came from etcd's history, which
holds every write of every record, so a day of it would not fit. Now each write of a table's record logs the state that
it ends. A publication logs a few bytes, and only a migration or a drop logs a definition. Etcd's own history stays at
two minutes.

The price is that DROP DATABASE copies every definition in its one write. They are compressed, and by estimate about
7,000 tables fit.

## From a time to a timestamp: `75692494`

Timestamps count revisions and commits, and hold no time.

| Option | Verdict |
|---|---|
| Put the time into timestamps | Rejected. Every stored version would have to be migrated, and order would depend on clocks. |
| Note a timestamp now and then | Rejected. A read of "just before the import" could be wrong with no sign of it. |
| Save each commit's time before it returns | Rejected. Every commit would wait for etcd. |
| Note each commit's time in the elected meta, and save the notes once a second | Chosen. A lost meta loses its last second's notes, so a time in that gap is refused. |

Beyond a burst the meta keeps one note for each 10 ms, which bounds a day at about 60 MB.

## UNDROP: `2a6f4d83`

A dropped table's rows stay until its safe point has passed the drop. So UNDROP writes the record again under its old
id, and no row moves. Renaming a dropped table to a hidden name was rejected: every listing, claim and check would have
had to know of such tables.

## UNDO: `4bbb10ec`

An undo is a load. Each shard's task finds the entries with the earlier load's version, and reads each key before that
load, after it and now. So it needs no record of its own, and costs what the job's rows cost, not the table's.

It compares values and not versions. Otherwise undoing a later job would count as a change, and only the last job could
ever be undone. It keeps writers off no row while it reads. The shards look again once its files are staged, and a
write in between fails the undo. [Its times](backups.md#a-hundred-nights) are with those of backups.

## When room is short

A longer past must never be why an import fails. So a short disk, a job that fails for room or a half-full catalog cuts
the past to two minutes at once. Shortening it by steps was rejected, since space comes back only after collection, and
each step would have had to wait for that.

## What a day costs under skewed updates

`test/backup/history.sh 86400 500000`, and the same with 1: a million rows with their indexes on three nodes, and 499,512
updates whose ids follow Zipf's law. One run each, on a machine with a load of over 100.

| | Before the updates | A day kept | A second kept |
|---|--:|--:|--:|
| MiB on a replica | 57 | 128 | 93 |
| Ten scans, CPU s | 0.20 and 0.27 | 2.42 | 2.24 |
| The 200 hottest rows, CPU s | 0.23 and 0.19 | 0.29 | 0.28 |
| The updates and the merges after them, CPU s | | 336 | 860 |

A kept version takes about 150 bytes on each replica, half of which the short retention had not given back yet either.
The guess was that long chains of versions would slow the hottest rows, and they did not. Scans cost ten times as much
with either retention, so that is the price of updated rows and not of their past. The run with less history took more
CPU. It also had to collect, but that was not profiled, and one run on such a machine may mislead.
