// Package model mixes every operation on rows, through SQL alone, on a cluster with a virtual clock and faults.
// It then looks for an order of the statements in which a plain model gives every answer that the clients got.
// The model shares no code with the product. To add an operation, see operations.go.
//
// # Running it
//
//	go test -tags gms_pure_go,testhooks ./test/model -v -run EveryOperation -seed 1000 -seeds 500 -timeout 0
//	go test -tags gms_pure_go,testhooks ./test/model -run EveryOperation -seed 1017 -seeds 1 -count 20
//	go test -tags gms_pure_go,testhooks ./test/model -run EveryOperation -only 'delete|batch' -faults=false
//
// A seed plays 16 rounds (-rounds) on three tables, of which one makes up its own keys. A round starts seven
// operations, while a client keeps reading all tables. Hooks hold jobs in some phase, and every third round has a
// fault.
//
// # What it checks
//
//   - Rows. Every read, export, restored backup and AS OF is of one state. So is every count in a reply. An unknown
//     outcome is whole or absent.
//   - Indexes. Each gives the table's rows, a unique one has no duplicate, and CHECK TABLE passes.
//   - Errors. A 1062 or a refusal needs a cause in the model. Only faults excuse 1297, 1180 and an autocommit
//     statement's 1213, unless that is a job from a query. The causes for which an UNDO or a stale copy's RENAME is
//     refused are not checked.
//   - Order. Nothing removes or overwrites the rows of a later import. Imports wait for the work that they must, no
//     batch of new keys waits for a removal, and every wait ends within three minutes.
//   - Reloads. No row is stored twice without reload. skip_loaded and labels go by what the table has had.
//
// An import counts as later if it was sent 0.2 s after the other statement. Under a fault it must have been sent after
// that one's reply, and so it must if that is a plain upload or copy which may wait in its node's line. Tables have a few hundred
// rows, so hooks make statements run as jobs, and nothing spills. With -v the test prints how often each pair of operations
// has overlapped on one table. It plays each pair that was missed by itself, with up to four seeds, and fails if one
// still never overlaps.
//
// A seed is skipped as undecided if one round has too many orders to try. About one in 40 is, and the test fails if
// over one in eight are. A failed seed prints its round and the statements that fit no order, and keeps the members'
// log. The checker's own tests doctor histories, and each must be caught.
package model
