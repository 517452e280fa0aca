// Package engine_test checks a gateway that runs in the test's own process, on a real meta and store.
//
// # What is compared
//
// By default, generated statements are compared with naive plans, also with stages forced on tiny tables and with
// everything spilled. The package runs go-mysql-server's query and write suites too, and leftOut gives the reason for
// each skipped case. That engine's DDL, privilege and transaction suites are not run.
//
//	go test -tags gms_pure_go ./test/sql/engine -run AgreeWithMySQL [-cluster DSN] -seed N -cases 200
//
// That compares generated statements, in those three modes, with a MySQL 8.4 that it starts from the PATH, and skips if
// there is none. The second family of statements adds variables, parameters, the clock and collations. The third adds
// JSON, indexes on expressions, ties and AS OF. The fourth nests functions over every type, and compares only the types
// of results and of the tables made from them. With -cluster, it replaces databases named seed….
//
// It fails on another answer or type, and on an error here alone that neither a value nor the load explains.
//
// It only logs other trailing zeros, an error in MySQL alone, and an answer that MySQL gives too under another plan.
// About one statement in 10,000 fails it because MySQL contradicts itself (journal/mysql-contradicts-itself.md).
//
// # Other suites that compare answers
//
//   - Statements with MySQL 8.4's recorded answers: go test -tags gms_pure_go ./test/sql -run TestAnswersAsMySQL.
//   - Random imports, copies, undos and restores with a model that knows each row's true identity: go test -tags
//     gms_pure_go ./test/sources -run NoHistory -histories 300.
//   - Seeded SET and WHERE clauses with INSERT … SELECT: go test -tags gms_pure_go ./test/sources -run InsertSelect.
//   - The shortcuts that imports take for expressions with the engine: go test -tags gms_pure_go
//     ./internal/bulk/convert -formulas 60000.
//   - Imports with INSERT, and with a MySQL if BULKHEAD_TEST_MYSQL has a scratch database's DSN: go test -tags
//     gms_pure_go ./test/values.
//   - Random tables with their restore from mysqldump: go test -tags gms_pure_go ./test/sql -run ManualsDump.
//   - A model of a table that is rewritten again and again beside writers and imports, while members are killed and
//     paused: go test -tags gms_pure_go ./test/rewrite -run Model -seeds 20.
//   - A model of random tables with their chains of backups, their past and their undone jobs, while nodes are killed
//     and paused: go test -tags gms_pure_go ./test/backup -run 'Seeded|Model' -seed N -rounds 20.
package engine_test
