# Proving a meta's copy whole, and a catalog that cannot stay full

## Problem

etcd's log has checksums and its database has none. With one bit flipped in a column's default, 0.3.0 (35c4354) founded the catalog
from that copy, replaced the two good ones, and stored `uhe-stored-default` in new rows.

## Options

Only the last was built.

- A checksum in each value misses a lost record and a wrong revision, and a job's version is a revision. Old records could not gain one without a new revision.
- Comparing the metas' digests alone says nothing with one or two copies. It is kept for data that has no checksums yet.
- A checksummed copy of the database beside it costs the whole file at each checkpoint, and must keep up with the log's truncation.
- A sum of the live records' hashes for each revision, in a bucket of the same database. It is committed with the records and travels in
  snapshots. The few writes that a crash leaves without a sum are checked by replaying the log. Chosen (27bd559).

## What went wrong on the way

- **A whole copy was called damaged.** etcd's concurrent reader may return its cached write buffer after that was committed, so the last revisions came twice.
- **Comparing only the last revision after the replay** let a flip through in a version that was overwritten later. Random flips found it
  (`TestDamageIsFoundOrHarmless`), and two more: a bucket that had become a plain key, and a key length that pointed past the file,
  which faults only under a mapping as large as etcd's. bbolt faults in goroutines of its own, so the check runs in a child process.
- **A learner never forgets its leader**, since it cannot stand for election. When a damaged leader left during a join, the learner waited for ever, and the others for it.

## Not covered

- A running meta's scrub walks the tree's inner pages, but their keys are checked only at a start: etcd does not give out its bbolt transaction.
  A wrong one can misdirect a search. Reads check each record that they return.
- The last writes before a crash are only compared among the metas if the log cannot replay them: they came in a leader's snapshot, or a compaction has passed the last sum.

## The quota

etcd's NOSPACE alarm refuses every write. But compaction stops at the safe point, which takes a write to raise, as do an election and
the end of a job that holds it. Disarming the alarm around those writes would race with every other one. So etcd's quota is off, and
the elected meta refuses only plans and, from half of the quota, bad rows. Small records have no limit but the disk.
