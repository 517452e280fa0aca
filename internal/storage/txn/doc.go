// Package txn runs transactions across shards, with snapshot isolation. Writes
// are buffered, and committed in two phases in Percolator's manner.
//
// # A commit
//
//  1. Lock each key on its shard, which refuses if the key has a newer version or belongs to a staged load.
//  2. Take a commit timestamp. Check that the tables have not changed or been claimed with a condition, and that
//     locking reads still hold.
//  3. Log the decision on one shard, the primary. That is the commit point.
//  4. Tell the other shards. Whoever meets a lock before then asks the primary, as a shard's leader does about any lock
//     that lingers. The primary rolls back a transaction that has been silent for 3 s.
//
// A plain autocommit INSERT reads nothing first: step 1 checks its keys.
//
// # Starved writes
//
// An autocommit write that has lost to other writes of its rows for 5 s, or until its time is up, reserves those rows
// for one more try and 20 s at most, unless it becomes a job. Meanwhile a COMMIT that writes one of them gives 1213,
// and an autocommit statement is retried. A write of over 128 rows and index entries of the table does not give way.
//
// # Locking reads
//
// A read covers the keys that it looked up and the ranges that it scanned, up to its LIMIT, but not rows that fail a
// simple condition both before and after a change. Past about 14,000 single rows it covers the whole table. COMMIT
// reads those ranges again.
//
// An UPDATE or upsert that leaves its row as it was counts as a locking read of it, also under IGNORE. In autocommit,
// that holds for about the first 7,000 such rows of a table. Further ones count only against a transaction that locks a
// row which the statement writes. In a transaction, the row that a write meets as a duplicate also counts as read with
// a lock, with or without IGNORE.
//
// Suppose that transaction A writes a row, while B reads that row with a lock, leaves it as it is and commits first.
// A's reads from its first write on then count as locking too. For this rule, a lock on a range or on over 128 keys
// counts as one on the whole table. An autocommit A goes by the very ranges and keys, up to about 400 for each B and
// the last 60,000 in the cluster. Just after a meta is elected, every row counts as locked.
//
// The rule also holds if A is an INSERT … SELECT's job or a job from a query. While such a job is being published, B's
// COMMIT gives 1213.
//
// Under READ COMMITTED a read can give 1213 early, if it meets a unique value that both this transaction and a later
// one have written.
package txn
