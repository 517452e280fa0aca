// Package gateway speaks the MySQL protocol on a node, and runs SQL against the cluster.
//
// # Reads by key
//
// A connection remembers up to 32 reads by key (gateway/point.go) that it has planned, prepared or not: those that show
// columns of one table, and equate a whole primary or unique key with integers or ASCII strings. The next of each kind
// is neither parsed nor planned, until a definition, a grant or a setting changes.
//
// # Dumps
//
// SELECT SQL_NO_CACHE, which dump tools send, prints all of a FLOAT's digits, and -0 as -0e0. In an ENUM with an empty
// label it prints the error value as 0.
//
// A session restores a dump while @OLD_TIME_ZONE is set and unique_checks is 0, as mysqldump's first lines have it. An
// autocommit INSERT of constants may then pass max_allowed_packet by a long row, and is not atomic if it is too large
// for a transaction. In an INSERT, JSON text keeps its DECIMALs, and a CHECK's warnings fail nothing. A CHECK only
// warns if its answer depends on the zone, if the row meets it by the collation weights from before 0.5.0, or if the
// restore made the table and the row has two TIMESTAMPs within an hour, which 0.4 may have ordered by the clock, or
// meets it as an earlier release read BINARY before a constant, JSON_CONTAINS, or BETWEEN and CASE over JSON.
//
// # Memory
//
// Statements take turns at a node's memory, oldest first, and small ones pass. One gets 1038 if it cannot fit, if it
// needs what a quiet transaction (1 s) or a stalled client (10 s) holds, or if an older one needs what its own
// transaction or long text holds.
//
// # Implicit commits
//
// If the commit before a schema change or a job fails, the statement gives 1213 or 1180 and does nothing more. A
// conflict after that commit is 1297, not 1213. With autocommit off, BACKUP, RESTORE, EXPORT and UNDO end a transaction
// that has only read. Preparing a statement never ends one.
package gateway
