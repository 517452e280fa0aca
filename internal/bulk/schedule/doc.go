// Package schedule decides which node runs which unit of a job: a task to encode, a shard to build, or
// a shard's keys to check. A node gets its next unit when it has a free slot, so fast machines do more.
// Failed and overdue units run again elsewhere, and exactly one attempt of each counts.
//
// The Scheduler has no clock and does no I/O. Work drives it with real calls.
//
// # What keeps a fleet busy
//
//   - A node gets two thirds of its expected share as one list, and more when it has begun all of that. It reports
//     several outcomes at a time. One that falls behind gives back what it has not begun. See schedule/ahead.go, and
//     package worklist.
//   - A unit that is 2.5 times as late as usual runs again on a quick node, once the others would be waiting for it.
//     The last few tasks get up to three attempts much sooner. See schedule/forecast.go.
//   - A node with time to spare builds for its fellow replicas first. Any other shard costs it a third copy, so it
//     takes one only from an owner that is far behind.
//   - If a worker is lost during the builds, only those that miss its outputs wait for its tasks to run again. See
//     stage/manifest.go.
//   - Each pair of nodes moves its entries in a few large pulls while tasks run. The last begins when a node runs out
//     of tasks, and ends when its source does. Beside statements a node has few of those under way. See worker/collect.go.
//   - A node that builds another's shard takes what that has collected, or asks the sources if it is slow or the end is
//     near. See worker/forward.go.
//   - A call to 64 nodes or more goes by way of a few of them, and directly if that fails. See wire/relay.go.
//   - Up to 20 other nodes write the ledger's marks for an import of over 4,096 files. See loaded/helpers.go.
//   - The last hashing goes to the replica that checked the keys, and to a second if that is late. See store/staged.go.
package schedule
