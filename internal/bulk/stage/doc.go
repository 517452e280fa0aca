// Package stage is the pipeline of a load, which every job that stores rows or entries uses: it has the workers encode
// a plan's tasks, build each shard's files and stage them, verifies their digests, and publishes. These are steps 3 to 7
// of an import, and package imports lists them all. It knows plans, and not the statements that they come from.
// Start reading at load.go.
//
// # Encoding early
//
// With many files, encoding begins during the listing, and a long import beside an index build does it all before its
// claim. That early output is kept only if the table, once claimed, encodes rows in the same way.
//
// # Retiring a night
//
// A removal spares most rows their deletions: see stage/retire.go. An undo of an import does the same, with the
// import's ticket for its condition. A row that has that ticket under a key which the import did not write stays.
//
//  1. One shard judges each of its rows, and finds the stretches of primary keys in which nearly all meet the
//     condition. Rows are placed by hash, so it stands for all.
//  2. Every shard names the rows that stay in those stretches, and each becomes a hole. It reads no run whose bounds
//     prove that all its rows go. It counts the rest by the runs' heads (packed/headcount.go).
//  3. What is left is the load's retirement, which every shard prepares. Writers and other loads meet it as they meet
//     staged deletions.
//  4. Each task counts its shard's rows with and without the retirement. The job is published only if the difference is
//     the rows that should go, and the first shard has lost as many as it judged.
//
// Only stretches of about 20,000 rows or more are retired. Rows between rows that stay get deletions if over one in 17
// stays, or over 16,384 in all. That falls to 1,024 for a table of 2,048 shards.
//
// # Small corrections
//
// Under about 1 MiB a shard, a draft that replaces rows is only sorted, like any of on_duplicate = 'update'. Each
// shard's task then looks its rows up once, and makes the new rows and the deletions together.
//
//   - A unique entry that a row and the one that it replaces both call for stays as it is, unless its index is being
//     built. So only changed values leave their shard. Verification counts one digest of the others on both sides.
//   - Once 95% of a round's shards are done, the rest are tried on another replica too. The next round goes to
//     whichever was first.
//
// # Comparing rows
//
// Each row has an origin and a first key. If the origins of a job's rows are related to some that the table may hold,
// stage/lineup.go compares the staged rows with those that the table keeps.
//
//  1. Each shard says whether it keeps a row of those origins, and whether any has left its first key. Runs' bounds
//     rule most out. A correction asks that with its shards' tasks.
//  2. If both may be so, each counts both sides, and the rows that have left their first key. Where none has, the
//     primary key decides.
//  3. Otherwise up to 16 nodes each pull a share of the first keys from all shards, and sort them within a budget.
//
// # Several tables
//
// An import with ALSO INTO has an ordinary job for each table: see fence/joint.go. One write admits all these partners
// to their tables, so none holds a table while another queues. A partner that has verified its files leaves its
// publication in the catalog as an offer, which lapses with its epoch. The last offer publishes all in one write, and a
// write that fails one partner fails all.
//
// # Duplicates
//
// A job stops counting duplicates once one shard has 1,000. If a node is lost just then, an index build or a copy may
// name fewer rows.
package stage
