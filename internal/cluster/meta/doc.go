// Package meta is the catalog's server: embedded etcd, and the controllers of the elected one.
//
// A meta goes through three stages, and back to the first when it loses the others:
//
//  1. It waits, without etcd, since it cannot tell that its disk is not old (boot.go),
//     and checks that its copy is whole (inspect.go).
//  2. It runs a session of etcd, and relays the nodes' calls to the leader (session.go).
//     It stops as soon as it finds its database damaged (scrub.go).
//  3. While it is etcd's leader it serves a term: timestamps, leases, placement (term.go).
//
// Nodes never talk to etcd, which listens only for its peers.
//
// # Failures
//
// One function, diagnose in health.go, decides from the nodes' polls which are live, away or slow.
//
//   - A worker or builder: noticed after 2 s of silence; up to 8 s in a large or overloaded cluster. Its own work runs
//     again elsewhere. A shard that has logged prepare is not built again.
//   - A zone of several nodes, during a job: noticed after about 1 s in which none of them polls the elected meta,
//     while most zones do. All its leases end, and no call waits for its nodes. Three sentries in each zone poll four
//     times a second.
//   - A shard's leader: noticed when its connection closes or goes quiet. Raft elects another.
//   - The coordinator: noticed by its restart, or its lease: 2.3 s plus 20 ms a node, at most 8.3 s; less if its
//     connection closed. Another node takes a new epoch, reads the plan, and asks workers and shards what is done. One
//     that has had the job and has restarted comes first.
//   - The elected meta: noticed after 0.5 to 3 s, by the cluster's size. The others elect one. A call fails after 30 s
//     without a majority.
//   - The elected meta is slow: noticed when a majority of the metas find five of its echoes of 32 KiB in a row lost or
//     slow. Slow is half the time above, and four times that of their echoes to each other. Three nodes stand in for a
//     meta that is away. One of them takes its place. A meta waits 10 s before it takes over again, and longer each
//     time.
//   - Five coordinators of a job in a row, with no progress between: noticed by their leases. The job aborts, since it
//     may be what kills them. A clean stop starts the count again, and a job that only waits is spared.
//   - A shard's majority: noticed after 45 s. The job aborts, in any phase, with all that are queued. A replica whose
//     node has no lease counts as lost.
//   - A node's disk or link is slow: noticed by a log write of 3 s; probes ten times as slow as its peers'. It hands
//     over its shards and work, and takes its copies at its own pace. It reports a slow link, and then counts as
//     starved.
//   - A replica applies nothing: noticed after 3 s with committed entries waiting. It hands over its shard, and status
//     names it.
//   - A node is starved or its link is full: noticed when its polls of the elected meta lag by 150 ms, and four times
//     the others'; or by 300 ms, and 16 times those of half the nodes. Others take its jobs, in a fleet after up to 12
//     s, lead its shards and do its work. A job stays once the slowness has followed it through three moves.
//   - A node cannot keep up: noticed when a quarter of its replicas are 3 s behind, and four times the others'; or 6 s,
//     and 16 times those of half the nodes. It counts as starved, and stays so for twice as long as it has been behind.
//     After two minutes of that its replicas move to others, for 20 to 60 minutes. That is for one node in a hundred.
//   - A node is only crowded: noticed by a loader whose ticks keep waiting for it. Others lead its shards, until the
//     elected meta clears the mark after five to ten minutes.
//   - A link that drops only some packets, as with a wrong MTU: noticed after 15 s in which nothing sent was
//     acknowledged (Linux). The connection is closed, and its calls go elsewhere.
//   - One link: noticed by two lost pings. Another replica serves the reads and passes on the writes. A coordinator
//     that misses most replicas of a shard hands its job over. Its successor gives it no work for 20 s.
//
// A job stalls only if none of its nodes does any work for it. Every long loop calls yield.Pause after each batch, to
// give way to statements and to notice a cancelled job, and that same call counts as the job's progress. A node that
// keeps restarting gets no work, and work that is redone after takeovers doesn't keep a stalled job alive. Only the
// elected meta counts how long a job has stood still, and how long its shards have been out of service. It stores both
// times, so no restart or election resets them. Waiting for memory that a moving job holds is no stall.
//
// # Restarts
//
// A restarted meta asks the others before it votes:
//
//   - If the others kept running, it joins as a new member, and keeps its old copy until the new one votes.
//   - If the others restarted too, it waits for all, or four of five. The one with the most advanced undamaged copy
//     founds the catalog again: it starts alone, and the others join it.
//   - If one kept running and one is away, it joins the one that kept running, which founds the catalog again if the
//     absent one had lost its vote. Otherwise the two go on if either's log reaches the marks of both.
//
// The metas have no catalog above them to hold a cutoff, as replicas do (see package membership). So when only a bare
// majority remains, it removes the absent ones from etcd, and every later write is on each meta that remains. Metas
// keep marks too. No node hears of a revision until most metas have marked it.
//
// Before anything is confirmed at a revision of the catalog, most replicas of some shard save that revision on their
// disks. The first commit at a revision sees to that, and the other nodes hear of it with their timestamps. A catalog
// that learns of a revision that it lacks stops serving. Each founding begins an era, which starts with a roll call
// that asks the nodes what they have seen. It waits for no silent node if the metas' marks prove the catalog current,
// and for every node if they prove it old.
//
// Without marks it waits for most replicas of every shard, and so meets a node that saved the last revision. If most
// metas were given up, every node must answer, and must hear of the new era before any is served. Nodes connect only
// within one era, and a meta replaces its copy only with a catalog that continues it.
//
// The catalog lists the metas, and that list changes by one at a time. Each meta keeps a copy for its next start, and
// takes any later one that another shows it. Each start of a node gets a higher number. Peers reject connections with a
// lower one, and the replaced process exits.
//
// Five metas that all lost power go on with four after 15 s. After two crashes, metas wait for the first only if the
// second one's machine has rebooted, or if no remaining disk is current. Going from one meta to two pauses the catalog
// for about a second. When most metas were given up, or --peers leaves them out, the rest serve only once every other
// node has turned to them, so that no client can reach two catalogs.
//
// A meta needs 64 MiB of disk to start, plus twice its catalog's size, up to 192 MiB in all. After its first start, it
// keeps all but 48 MiB of that reserved.
package meta
