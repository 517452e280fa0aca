# The commit point

## Problem

A load lies on thousands of shards. Readers on every node must see none of it or all of it. If it fails, the table must be
free within two minutes, even though the nodes that hold the files may be the ones that were lost.

## Options

Only the last was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| Ingest as the job goes, and leave the rows on failure (TiDB) | Not atomic. |
| Ingest into an offline table, and delete on failure (CockroachDB) | Abort takes time in proportion to the load, and needs every range. |
| Fill a hidden table and swap it in (OceanBase) | Each night rewrites all earlier nights. |
| Commit, then make visible in a second step (Doris, StarRocks) | A client that was told of success may not see its rows. |
| Two-phase commit with the decision on a shard, as SQL writes have | Abort would need that shard's majority, and the decision could not share a write with the fence. |
| Stage invisibly, and decide by one catalog write | Chosen (2a8cfa1). |

## What was built

Publish, abort and cancel all rewrite the job's record by compare-and-swap, so the first one stands. The same write frees the table.

- **A load's version is the revision of its claim.** The SSTs need their version before they are written, and the publish
  revision is not known then. The claim cannot know its own revision either, so the version is read off the record's etcd
  metadata, and stored by the next write. A second write to store it would leave a state with a claim and no version.
- **Publish sets the table's `LastLoad`.** A reader gets the tables as of exactly its timestamp. So it knows which loads it sees
  without asking, and a shard can ignore a newer prepared load without a call to the catalog.
- **Only success is remembered.** A version that is neither published nor held under a claim is aborted. So a stale builder's late
  `prepare` has an answer for ever, with no record for each failure. The record of success is a key of its own, which stays until
  the job is settled and has left the history. Deriving it from the table would be wrong: after a TRUNCATE an older snapshot
  still reads the load, and a shard that had not linked it would drop it.
- **After a lost reply the call runs again**, finds the job already succeeded under its epoch, and says so. That is also what
  allows a slow commit to be sent to a second meta after 500 ms.

## AUTO_INCREMENT

The first idea was blocks cached on nodes, voided by a publish. With them, an explicit id inserted through one node can lie inside
another node's block, and ids don't rise in the order of the inserts. Both differ from MySQL. So the one block is in the elected
meta's memory, and a statement that needs ids makes one more call. A request carries the table's `LastLoad`, and a newer one
makes the meta read the highest published id again. A deposed meta can only use up a block that is its own.
