# A name or an address is not an identity

## Problem

All members share one certificate. So a meta took any log under a peer's name for its own history, and a node took any process at a peer's address for that peer.

## Metas

A copy is known by etcd's cluster id, which is in the log's header and so survives a damaged database, and by its eras. It gives way only to a catalog
that would admit it as it admits a node's witness. That covers old copies that have run since, which a check of the cluster's id alone would miss.

| Option | |
|---|---|
| Join anyway, and keep the foreign copy aside for good | The wrong catalog would go on, and the operator would have to find the folder. |
| Always wait for the operator | Safe, but the manual's remedy for empty metas would need a second step. |
| Wait, unless no node has ever joined the losing catalog | Chosen. |

A meta that was given up was first let off this check. But its disk may have the only copy of what the others lost, so it too waits for the operator.

## Nodes

The catalog counts the processes of a name, and the handshake carries that count and the node's era. The rule is in `wire`, so it covers Raft, reads, files and jobs at once.

- **Ending the replaced process is not enough.** It may vote before it hears, or be cut off from the metas. A replacement takes part only after it has asked
  enough peers to meet every majority, and each of those closes its predecessor's connections first. A peer that restarts has the count from the catalog.
- **A join is a compare-and-swap on the count.** Otherwise a dead process's late call would end its successor.
- **A namesake at another address waits for the lease.** Otherwise two units would replace each other for ever.
- **Metas that remember a refusal** were rejected. One node that had joined the wrong catalog would then stop the right one.
- **Letting the node with more eras judge the other** was the first design. A copy of a running cluster has one era more than the original, so it would have been
  let in, and its nodes would have replaced the real ones. Eras must be equal.

A new node that reaches no other starts all the same, since it may be needed to give them up. It can then show an old catalog's tables, but reaches none of their rows.

## Metas that were given up and still run

Behind a cut they cannot know it, so a second catalog cannot be prevented. What can be is that both write to one shard. A node that follows an era
which was founded without some metas first drops its connections, and makes new ones only within that era. Each shard then has a majority on one side at most.
Dropping them at every founding would be simpler, but would break jobs' streams each time that a lone meta restarts.
`TestNodeThatFollowsTheSurvivingMetaLeavesThoseThatDoNot` and `TestSecondCatalogOfMetasThatWereGivenUpIsKept` show it.

A give-up first asks the other metas and the nodes whether they reach the meta, and given-up metas stop once they see the others serve. A lease from most nodes would stop the far side of
a complete cut too. It was rejected, since the catalog would then also stop beside dead nodes, which can only be given up through it.

Two metas behind a cut see exactly what they would if the third were down, and must serve then. [A later design](last-moments.md#a-second-catalog) leaves them no node to serve.

## A catalog that is a moment old

Only a node can notice that every meta was set back, and its note of the revision used to lag by a second.

| Option | |
|---|---|
| A starting node compares the catalog with the timestamps in its store | Those carry no era, and a replica that is cut off from the metas rightly takes entries of an era that it has not heard of. It would refuse a good catalog. |
| A node syncs its note before it confirms anything at a new revision | A node whose disk hangs could no longer serve. |
| The same, but another node's disk will do | Chosen. |

If the node's disk gives an error and no other answers, the statement goes on, since a lone node with a full disk must drop tables.
The node that has the note refuses the catalog and says why. As before, one that had seen less cannot tell, and the metas don't remember a refusal.

## Shards that are old

Only the catalog can notice that all of a shard's nodes were set back.

| Option | |
|---|---|
| Count a folder's starts | Misses a copy of a running node, and does not say whether another replica has what is missing. |
| An index in each shard's record | Every node watches those, so each change would go to all. |
| A key for each node, with its logs' committed indexes | Chosen. A restarted replica reports its own, and the best log must reach the highest. |
| Writing that key before each commit is confirmed | The only way to close the last 2 s, since otherwise no disk outside the shard has heard of the commit. Every write of the cluster would then queue at the elected meta's disk. Not built. |

A node keeps its claim until its replica has caught up, so neither a second restart nor a start on an empty disk forgets it. Giving up a replica accepts the loss, as does deleting the nodes' notes. [Marks](a-second-fault.md#marks-outside-the-folder) cover the last 2 s, unless the machine reboots.
