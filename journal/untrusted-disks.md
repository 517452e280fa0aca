# A restarted replica's disk is not trusted

## Problem

Raft assumes that a disk remembers. A node restored from a backup, or given a new volume, does not, and cannot know it.
Say nodes 1 and 2 confirm a write, node 1 dies, and node 2 comes back from an old copy. Nodes 2 and 3 are now a majority that has never
seen the write. `TestTrustingTheDiskLosesAConfirmedWrite` takes the guard out and shows the write gone, with no error anywhere.

## Decision

Every replica starts outside Raft and surveys its peers. `membership.Survey.Decide` is a pure function of their answers:

- If a majority has run on, the replica follows. It votes once it has synced an entry of a term that began after the survey,
  since that entry's leader held everything committed before.
- Otherwise it waits for every voter that is not given up, and votes only for a log as advanced as the best that it heard of.
- If no disk has the shard, that is an error. A shard's first log is synced before the catalog marks it born.

A new shard and a new learner take the same path, so it runs in every test and not only after faults.

## A new term, not a new id

A second problem is the leader's memory. It believes that the replica has entries up to some index, never sends them again, and tells
it to commit that far. Past the log's end the library panics. Worse, an old copy can hold other, uncommitted entries at those
indexes, and would commit them without a check.

| Option | Cost | |
|---|---|---|
| Rejoin under a new id when a heartbeat passes the log's end | Misses the second case | The first idea; not built |
| Always rejoin under a new id | Three changes of members for each shard and restart, and two voters meanwhile | Not built |
| Always rejoin in a term above all that the survey saw | One election for each shard and restart | Chosen (`eba25a5`) |

A leader forgets its followers' progress with its term, and late messages from before the restart become stale too. The deposed leader
stands again at once. On real processes the slowest insert across a restart took 111 ms and 25 ms in two runs.
Ids still change when a node is removed from a group and later added again.

## What it costs

With one member down and another restarted, a shard stops until the first returns or is given up. Two disks that both forget a
write, while the third never had it, lose it undetected. Old copies of all three are caught only if the members changed since.

## Evidence, and a test that proved too little

`TestRandomFaultsLoseNothing` runs ten faults for each seed under reads and writes: old and empty disks, restarts of all, cuts, and moves
at the same time. One run of 300 seeds just after `c28f542` passed; four run by default. Its kills drop the state machine's unsynced
writes, but not the log's, so it does not stand in for a power cut.

The first test of the scenario above was weaker than it looked. The cut link delivered the held write late, so node 3 had it after
all. That showed only because the test with the guard taken out failed to lose the write.
