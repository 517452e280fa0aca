// Package replica runs a node's share of the shards' Raft groups. It knows
// nothing of keys: commands go to a Machine, and may carry files.
//
// There is no central loop. Whoever brings a group an input steps it under the
// group's lock, and queues the outputs for the transport, the log store's one
// writer, and the group's own apply goroutine. None of those can block the others.
//
// # Reads
//
// An idle shard sends no heartbeats. Before it answers a read, a replica asks a majority who leads, so that it never
// answers from stale data. Each timestamp says when that is needless, and no clock plays a part:
//
//   - Any replica skips it if it has asked since the last commit to that table and shard, and since the last revision
//     of the catalog. The elected meta stamps every commit, so it knows.
//   - A leader skips it if it has asked since any shard last got a new leader, and has applied its whole log. A new
//     leader tells the elected meta (replica/tenure.go) before it logs anything.
//
// The reads of a key that fills its leader's node come by way of relays: see store/hot.go.
//
// # Slow nodes
//
// A leader whose node the metas call slow hands over. If it has not after a second, its prompt followers elect another.
// The node is sent files only if a majority needs it, and is the last to be asked for one. While its logs trail it
// applies next to nothing, so that a shard which loses another replica soon has a majority again (behind.go).
// A crowded node's entries and answers wait for up to a third of a tick, and go together, while the shard has another
// prompt follower. So do heartbeats on any busy link (transport.go).
//
// # Catching up
//
// A node that comes back is sent only what it missed, and any rebuilding of its replicas stops. It leads no shard and
// gets no work until it has caught up. It gets whole shards instead if it missed over 256 MiB of statements on a shard,
// 1 GiB in all, or if keeping the rest would take half of its peers' free space. On a disk that is short of room, it
// takes them one at a time.
package replica
