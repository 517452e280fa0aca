# A restart while a member is away

**Problem.** With a zone away, one restart stopped its shards or all logins until the zone returned. A tester (a model) watched that for 120 s.
The restarted member may have confirmed a write with the absent one, and may have come back on an older disk. [An earlier proof](bugs/one-meta-down-one-restarted-holds-job.md) that nothing helps assumed that the survivors do nothing beforehand.

## Shards

| Option | For | Against |
|---|---|---|
| Take the absent replica's vote by a change of members | Needs no evidence | Two changes for each shard. If a survivor is then lost, the returning replica cannot vote. |
| A counter in `/run`, and a seal at a clean stop | Covers a crash at any moment | Proves only a current disk, so an old or empty one still waits. A write for each log batch. |
| **Cut the peer off, and record that in the catalog** | One catalog write for each node, whatever its shards. Works for any disk. The peer is heard again after one more write, even if the third is gone. | A crash before the record still waits for the peer. |

Only the third was built, in 5106f0ed. A clean stop cuts off every peer, which gives the seal's effect with no further rule.

The rule went through a seeded simulation of real Raft nodes and `Survey.Decide`. 40,000 schedules of 600 steps, on three and five replicas, lost nothing.
Taking out any of five rules loses a committed entry, at the latest by seed 616. The simulation plays the replica's glue itself.
It later also moved the shard among five nodes, by the real `Converge`. 8,000 such schedules, of about ten changes of members each, lost nothing and all reached their targets.

## Metas

The catalog cannot arbitrate for itself, so here the vote is taken away. That is free for a meta whose port is closed, since it must rejoin as a new member anyway. A silent one keeps its vote for 10 s, unless a survivor is being stopped.

The first idea was to treat the absent meta as given up, on disk. That fails on paper: an old disk can hold that note from an earlier absence, and so can a meta that waits behind a cut while the others move on.
So the right to found without the absent ones lives only in memory, only its holder may use it, and nobody founds until every other holder has dropped it.

At first the survivor took 5 s to notice that it had lost its majority, since Raft's timeout had to pass. It now stops etcd when the restarted meta asks to be admitted.

Four of five metas hold two copies of each confirmed write, so they go on once all four have missed the fifth for 15 s. A founder that was cut off before anybody joined it gives way when it sees another era served.

## Measured

From the restart of one node and one meta to a right COUNT(*), with a third of each away (`TestNodesAndMetasRestartWhileAZoneIsAway`). Each is one run with a current, an old or an empty disk, on 32 cores under a load of about 200.
The three quickest of six took 1.3 to 4.8 s, and the others 10 to 14 s. The metas alone took 1.5 to 1.9 s beside a dead one, and up to 10 s beside a paused one, whose timeouts add up.

## Marks outside the folder

Two crashes at one moment leave no time to prepare, and etcd has no hook between its sync and its acknowledgement. But no node hears of a write except through the elected meta's reply.

| Evidence that a meta's log is current | |
|---|---|
| The survivor led until the end | Helps in one case of three. |
| The nodes' notes of the revision | Needs every node, and a lost zone takes a third of them. |
| **Most metas mark each new revision in `/dev/shm` before any node hears of it** | One round between the metas for each new revision, with no sync. A reboot loses the mark, and the metas then wait as before. |

Working through the races added three rules. A mark counts only for the era and the etcd member that the chosen log knows. One of the metas must have run on, or two that were given up and started by mistake could go on alone.
And until it serves, a founder admits only the processes whose marks it saw, since a rival behind a cut may have founded on the same marks.

A shard's leader marks each commit the same way, with one write to memory for each applied batch. That shows folders which were copied in the last 2 s before a crash.
The marks carry the catalog's era, so they are dropped when all members are restored together.

## Still open

Two nodes of a shard that crashed at one moment waited for each other, until [every replica marked its log](bugs/two-crashes-at-once-stop-shards-whose-commits-the-metas-know.md).
After a power cut no mark is left on the nodes, so [the metas keep some too](last-moments.md).

## Catching up, and pacing

A node that was away for five minutes was sent all its data, since the others had cut their logs. They now keep them while that takes less than half of their free space, within fixed bounds (c7581f0a).
Snapshots obey `bulk_rate_limit`, unless the shard has no majority without them (22a74a17). There is no limit by default: one that adapts to the link's delay was considered, and not built.
