# How a reader knows whether it sees a load

## Problem

A load's files carry a version from the moment they are written, which is long before the load is published. So
"version at or below my timestamp" is the wrong test. A transaction that began between claim and publish has a
timestamp above the load's version, and would watch the rows appear shard by shard as they were linked.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Stamp the files at publish | Rewrites files that were verified and hashed, inside the commit point | not built |
| Each shard maps load versions to publish times | A lookup for every version read, and a map that grows each night | not built |
| Readers that meet a staged load ask the catalog | A linearizable read for each statement and shard while a load is staged | kept only for the rare cases below |
| The snapshot names the table's last published load | 8 bytes a request | chosen (`cda5606`) |

A load's version has counter 0, which no transaction gets, and a table's loads are published in the order of their
versions. The table descriptor that comes with a timestamp says which was last. `mvcc.Snapshot.Sees` is then two
comparisons, and a shard sorts a staged load into one of three cases:

| Staged version against the snapshot's last load | The shard |
|---|---|
| higher | ignores it: it was not published when the snapshot was taken |
| equal | links it first: the snapshot proves that it was published |
| lower | asks the catalog |

The third case is easy to get wrong. A later publish says nothing about an earlier load that is still staged here: that
one may have been aborted (`TestAbortedLoadLeavesNothing`). The catalog is also asked when a write hits a staged key.

Writers use the same test. A prewrite fails on any version that its snapshot doesn't see, which covers a load that is
older than the transaction but was published after it began. `TestExactlyOneOfWriteAndImportWins` runs all 56 orders of a
write's three steps and an import's five. Taking out that test, the refusal of staged keys or the conflict check each
gives orders with two winners.

## Linking

Pebble's ingest is durable at once, and the applied index is not. A marker key goes in with the files, so that a replay
doesn't ingest twice. That alone is not enough: after a power loss, entries from *before* the link would be replayed
against the load's rows, and a prewrite that had succeeded would now conflict. So the store is synced before each link
(`TestCrashAfterLink`). A link takes 1.4 ms on an idle disk (`BenchmarkLink`).

## Price

Every open transaction that wrote to the table must retry when a load is published, even with unrelated keys.
