// Package migrate has the jobs that change a table's schema while it takes writes and loads: index builds, which also
// prove constraints, and rewrites, which store every row anew and also serve for backfills. Each is a series of loads.
// Start reading at indexbuild.go or rewrite.go.
//
// # An index build
//
// The claim waits its turn in the table's queue. A slice waits for nobody. The later steps wait for all claims, and
// keep new ones back, except those of batches while another load holds them up anyway.
//
// In between, the build has only a reservation, which keeps schema changes out and lets loads in.
//
//  1. Plan. Cut the primary keys into eight ranges, going by one shard, or into fewer if the build is short and their
//     entries fit in memory. Short is under 3 s on three nodes, and three minutes on 400. Check that the index will
//     fit.
//  2. Claim. Add the index as write-only. Writers and loads keep it from then on.
//  3. Slices. For each range, take a version, and run steps 3 to 6 of an import on the rows as of then. One catalog
//     write commits the slice and advances the cursor, and then the shards link it. The next slice begins once this one
//     has begun to build three quarters of its shards, and waits only to stage its files. A quick build takes several
//     ranges at a time, if they fit in memory.
//  4. Check. Raise the table's generation, so that open writers start again and see all slices. At that snapshot,
//     derive every entry from the rows again, and compare digests of those with digests of the stored entries. Save
//     each shard's as they arrive.
//  5. Publish. Make the index readable.
//
// While a large load is at work on a node, a build or a rewrite starts no task there (worker/precedence.go), and its
// long tasks run an eighth of the time. Each node allows a minute of such rest, and an eighth of the time beyond that.
// A new NOT NULL or CHECK takes the same steps. The claim adds it as unproven: writers apply it, builders apply it to a
// load's files, and the planner does not know it. Step 4 scans the rows for it.
//
// Writers store a generated column's value, and readers work it out for rows that are older than the column. An index
// on an expression is an index on a hidden one. Step 3 or 4 proves that every row has a value. A slice's entries have
// the version at which their rows were read, and are read like a commit's. So any later write or load supersedes them,
// whenever the slice is linked.
//
// Slices are not compared with each other. Two rows with one value leave the index an entry short, which the check
// finds. The build then sorts the whole table's entries once, to list all duplicates. A long build that an outage ends
// leaves its reservation and cursor to an heir: a paused job that whoever would wait for it cancels. Otherwise the
// index of a failed build goes at once or, if a load holds the table, when that load ends.
//
// An index is never published while an import holds the table. So an import of over 64 MiB that arrives during a build
// reads its files first, in the phase "read", and takes the table only afterwards. A build leaves an heir only if it
// had finished over a minute's worth of slices.
//
// # A rewrite
//
// A rewrite fills a hidden table that has the new definition and a new id. The job has a reservation, as a build does,
// and writers and loads know nothing of it.
//
//  1. Claim. Cut the primary keys into ranges as a build does, check that a copy will fit, and make the hidden table.
//  2. Copy. Each pass is a job of its own, and an ordinary load of the hidden table. It takes a snapshot, converts the
//     rows of some more ranges, and applies what has changed in the earlier ones. To delete a row's earlier copy, it
//     converts the earlier values again. Only if the rewrite makes values up does it read that copy, by a temporary
//     index on the source's key.
//  3. Check. Count the rows of both tables.
//  4. Catch up. Run passes until one has few rows, or no fewer than the last. A small table needs none.
//  5. Publish. Take a turn, which keeps loads out, and freeze the table, which refuses commits. Run one more pass, and
//     give the hidden table the name in one write. A timer or the coordinator's lease ends the turn early, and the job
//     goes back to step 4.
//
// The write that publishes a pass also records its snapshot, and moves the pin that keeps the changes since. Passes
// copy the ledger of files too. Labels stay where they are, under the table's first id.
//
// If the freeze would last over 0.7 s, the job lets writers go on and tries later. After five tries, or sooner if the
// cluster is too busy or too large to catch up so quickly, it keeps imports waiting until it has caught up, and writes
// for as long as it then needs.
//
// A backfill is an UPDATE of most rows that runs as a rewrite: see migrate/backfill.go. Its passes apply SET, and draw
// UUID() and RAND() from each row's key, so that a row converts alike each time. Keys and shards stay the same, so an
// undo finds its rows by comparing the old table with the new.
package migrate
