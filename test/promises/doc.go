// Package promises checks the manual's promises from outside, while members fail. Its clients know only the
// binary and the MySQL protocol, and its models share no code with the product or with package faults.
//
// # Running it
//
// It runs only when asked, and uses the release build unless -hooks names some. Give it 32 idle cores.
//
//	go test -tags gms_pure_go ./test/promises -v -run Hold -promises 3m -seed 7
//	go test -tags gms_pure_go ./test/promises -v -run Upheavals -promises 3m -seed 7
//
// The first starts three clusters of six nodes and three metas. remembering keeps the past, and forgetting keeps 3 s of
// it. Both play the first five games below, or those that -games names. quiet plays only tickets and meters, so that
// replicas often answer without asking the others.
//
//   - table: race imports, corrections, large statements, migrations, rewrites, backups and undos on one table, through
//     files or a real S3 server. They read it by queries, counts, copies and exports.
//   - invoices: load two tables together. Some of these imports have a bad file, and some are cancelled or undone.
//   - trails: append to the same rows by UPDATE jobs and by small statements.
//   - tickets: take numbers from a hot row.
//   - meters: raise a few numbers, and keep asking every node for them.
//   - swaps: do the same, while copies are renamed into the table's place.
//   - flood: play table with more small imports at once than may share it. With -shards 96, most are loaded in ticks.
//   - rush: take numbers by an UPDATE's count of rows, twelve at the same moment.
//   - lakes: import a Delta and an Iceberg table while their writers append, delete, compact and vacuum. Each import
//     must load exactly one version that was current while it ran.
//   - drops: have a pipeline load files, each once and whole, while it is paused and replaced.
//   - chimes: have an event add a row each second, which must agree with its list of runs.
//   - charges: raise one column each, by on_duplicate = 'update' and from temporary tables. They read the table, a view
//     that keeps being replaced, and a changefeed.
//
// The last three are played only when named, as with -also drops,chimes,charges.
//
// Meanwhile members are killed, stopped, paused, cut off, restarted in turn, or started on an old or empty disk. A meta
// is removed and added, or a zone is lost. One time in four, a member or a zone stays away while another member
// restarts. Only then may a job give up, and no request may ever take over two minutes. The second command starts two
// clusters, which play table, invoices, tickets, swaps, flood, rush and lakes. upgrade is taken to an imagined next release
// one member at a time, among other faults.
//
// zones loses a zone with its meta, and must serve within 30 s of each restart of another member, also on an old or
// empty disk. All its members crash at once too, and it goes to five replicas and back. Each round's record must fit a
// model. A failed run keeps its records and logs in a folder that it names, and -keep keeps the logs of any run. The
// findings late and job gave up are about time, and all others about answers.
//
// To see a run fail, take out a guard of test/mutation, as with -without no-second-barrier. -hooks sets test hooks, in
// a build that has them.
package promises
