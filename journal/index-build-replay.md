# Writes during a unique index build

## Problem

A build scans the table as of its claim, and its entries take that version. Writers go on, and keep the write-only index
up to date, but cannot see the entries that are still being built. Let row 1 have the value x. A writer inserts row 2
with x, which seems free, and deletes it again. The tombstone is newer than the build's entry and buries it: row 1 is
missing from the index, and nothing is left that looks like a duplicate. `TestEntryIsBuriedWithoutTheReplay` shows it.

The import's rule, "any newer version is a conflict", is safe here but useless. It would fail the build on any delete.

## Options

| Option | Why not |
|---|---|
| Collect live writes in a second index, and merge them in by transactions (CockroachDB) | Every write during the build is written twice, through the row path. |
| Compare the finished index with the table | A second scan and shuffle, and writers can spoil the result again before the publish. |
| Write in the past, keep delete markers, and check both ways in time (YugabyteDB) | Closest to what was chosen. Done for each entry, it would be a read for every row. |

These were weighed on paper, not built.

## Decision (`cda5606`)

A version of a unique entry names the primary key that it *releases*. After `prepare`, each shard walks the keys that
writers touched, from the staged entry through the versions in order. Each must find the value vacant or release its
present owner; otherwise two rows had it at once. The cost follows the writes made during the build, not the table's size.

Three details took thought:

- **A put can release too.** Changing a row's primary key deletes and puts the same entry in one transaction, which
  leaves one version. It has to say both things.
- **Only a transaction's first write of a key releases.** Inserting and deleting row 2 inside one transaction leaves a
  tombstone that releases nobody, and so is caught like the same steps in two transactions.
- **Staged keys are not refused after `prepare`**, as an import's are. Every existing row has one, so all updates and
  deletes would stall until the publish. The prewrite applies the replay's rule to the one key instead, with the staged entry
  as its first version. A second owner gets 1213 rather than 1062, because the build may still fail, and because a retry
  after the publish gives INSERT IGNORE and ON DUPLICATE KEY UPDATE their usual meaning.

`TestWritesDuringAnIndexBuild` puts `prepare` at every point of nine such histories. `test/transactions` repeats them on
real processes, and builds indexes under random writes.

## Price

A duplicate that lasted only a moment fails the build, though the table is clean by the end.
