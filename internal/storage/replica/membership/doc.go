// Package membership decides who takes part in a shard's Raft group: when a
// restarted replica may return, and how the group moves to other nodes. It does no I/O.
//
// # Restarts
//
// Raft assumes that a disk remembers. But a process cannot tell whether its disk is current, empty or an old copy, so
// it asks the others of its group before it votes.
//
//   - If the others kept running, it follows them, and votes once it has caught up.
//   - If the others restarted too, it waits for all, four of five, or a majority with cutoffs or marks. It votes only
//     for the most advanced log.
//   - If one kept running and one is away, it goes on if it had a cutoff for the absent one, or its mark proves its
//     disk current.
//
// A replica moves by a joint change, so no machine ever has two votes.
//
// # Going on without an absent replica
//
// The risk is a write that only the absent replica and the restarted one had. So a node that cannot reach a peer
// ignores that peer's messages from then on, and records in the catalog where its own logs ended. That record is a
// cutoff. Whatever the two committed together lies before it, so the group can go on if its best remaining log reaches
// that far.
//
// A node that stops cleanly records a cutoff for every peer, even one that joins later. It listens to a peer again only
// once the record is gone. A crash leaves no time for that, so members also keep marks: positions in the log, noted in
// the machine's memory. A mark outlasts a crash, and no copy of a folder includes it, so it shows whether a disk is
// old.
//
// A replica that has caught up marks each write of its log before it acknowledges or votes. If its disk reaches the
// mark of the node's last process, it has forgotten nothing, and needs no cutoff.
//
// A member notices a peer's closed port in under a second, and its silence in up to 10 s. So two crashes make a group
// wait only if they come closer together than that.
//
// # Noticing old replicas
//
// A shard is lost if none of its logs has what these records say it should. The records of a node that was given up
// still count.
//
//   - Every 2 s, each node records in the catalog how far its logs are committed.
//   - A publish records which shards have the load's files.
//   - A shard's leader marks each write before it confirms it. After a crash, the node adds those marks to its record.
//   - The client's node confirms a commit only once most metas have marked it. If they stay silent for 15 s, it reports
//     the outcome as unknown.
package membership
