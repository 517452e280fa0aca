// Package virtual runs a real cluster in one process, on the virtual clock of testing/synctest. Time passes only while
// every goroutine waits, so minutes of faults take seconds, and a busy machine changes no timeout.
//
// # Faults
//
//   - Stop, Kill, Start: end a member cleanly or at once. Its disk and marks stay.
//   - LosePower: also takes its marks, and some or all unsynced writes of its store and Raft logs. It strikes within a
//     sync if one begins. Peers hear nothing.
//   - Cut, Isolate: hold back one direction of a link, or all of a member's links. As in TCP, a connection breaks once
//     a write has waited for 15 s.
//   - StallObjects: holds back one folder of the object store, or its listing.
//   - Delay: slows one direction of a link.
//   - Pause: the member reads and sends nothing, but its own timers go on.
//
// # What it cannot show
//
//   - Several metas: etcd's peers open their own sockets. The one meta can be cut off, crash and restart.
//   - Lost writes of etcd, staged files and small records, or a lost name of a file: only Pebble's files and the
//     store's go through the member's disk.
//   - Slow, full or damaged disks; slow processors; a link's capacity; clock jumps: computing and writing take no time,
//     buffers have no limit, and there is one clock.
//   - Upgrades, memory limits, or a hook on one member: the cluster's version, Go's memory limit, buffer pools and
//     hooks belong to the process.
//   - The same run twice: a seed fixes the packets' delays, but not Go's scheduler.
//
// Each test runs its cluster in a child process. A hang fails it with the goroutines' stacks: after 20 virtual minutes,
// or once the clock stands still.
//
// # Suites that use it
//
//   - test/pipelines drops files for a pipeline on that cluster, among faults and swaps (-seeds), and into a real S3
//     server.
//   - test/expiry plays nights and their removal on that cluster against a map of rows, among corrections, builds,
//     rewrites, undos, backups, purges and crashes. After each step it reads every index. It takes -seed, -seeds and
//     -rounds. -owner-seeds 13 plays concurrent clients on every kind of key.
//   - test/feeds holds changefeeds' steps to the manual on that cluster, and reads them with DuckDB from a real S3
//     server. Two thirds of the model test's seeds have feeds too.
package virtual
