# The last moments, and a second catalog

**Problem.** Three silent faults were left, each with a test that was expected to fail or an entry among the known issues. The aim was that whatever a surviving member knows is shown.
The options were weighed on paper, and only the chosen ones were built.

## A shard's last statements

A leader's marks go with its power, and the catalog's record is up to 2 s old.

| Option | |
|---|---|
| Send the prewrites' positions with the call for the commit's timestamp | Free, but that call comes before the decision. A third replica that lags by one entry would roll a confirmed commit back, and that is the likeliest case. |
| Ask every node what it has heard, when a shard restarts | Free, but in a small cluster the client's node is often one of the two that were lost. |
| The client's node tells one meta, if it shares a computer with a replica, and gives up after a second | Built first. A checker (a model) showed that the give-up was a choice, and so was the one meta: it may be the one that is away when the shard restarts. |
| **The client's node tells most metas, which mark it in memory** | Chosen. The shard asks most metas too, so the two sets meet. A commit that they do not hear of in 15 s gets 1180. |

Any meta takes the news, so it adds no sync and no work for etcd. A node that reaches only one meta has that one tell the others.
On three nodes, the first design made 4 to 14% fewer inserts than no wait at all, in three pairs run side by side on a very busy machine. The second was not timed against it.

**What is left.** The leader and most metas know of a commit when it is confirmed. If they all lose their memory, and every disk with the entry is lost, then
the survivors are in exactly the state of a run in which the client never got an answer. That run must recover by itself, so no rule can stop this one.

## A catalog that is a moment old

At first one node's disk had each revision before anything rested on it. The elected meta recorded that node's objection, and then refused everybody.
Remembering refusals had been rejected, since a node that had followed a wrong catalog would stop the right one. But a node of one of this catalog's own eras, at a later revision, is proof of a loss.
Only a node of an unknown era may be the wrong one, so that stops no catalog which most nodes have accepted.

That left a gap: while the one node was silent, the old catalog served.

| Option | |
|---|---|
| Wait for every node | One machine that does not boot would stop five replicas and five metas, which must go on by themselves. |
| Note on two nodes, and spare one silent node or zone | After a power cut, 400 machines lose a few in different zones. |
| Note on the replicas of one fixed shard | The loss of that shard would stop every other. |
| **Note on most replicas of any one shard, and wait for most replicas of every shard** | Chosen. It waits only where some shard could not have served anyway. |

The metas' marks narrow that further. After a crash they prove the catalog current, and no node is waited for. If they prove it old, every node is.
The doubt is stored in the founding write, since the new era's marks would otherwise vouch for an old disk at the next restart.

While the catalog waits, it serves no node. It does serve a caller that is no node, which is how `accept-catalog` ends the wait.

**What is left.** While no shard has a majority, one node's note must do, or the operator could not give the others up. No row can be written then.

## A second catalog

Two metas and two nodes behind a cut must serve, since that is a lost zone. The third meta sees the same as if those machines had burnt, which is what a give-up is for.
So no rule can allow the second and prevent the first, unless somebody says which it is.

| Option | |
|---|---|
| A catalog serves only with a lease from most nodes | It would stop beside dead nodes, which can only be given up through it. |
| Trust a closed port | A firewall that rejects packets feigns one. |
| **Giving up a majority needs every node** | Chosen. A catalog that serves needs at least one node, so the two sets always meet, and normal running pays nothing. |

The give-up is refused first, and changes nothing then. That check alone would miss a node that is cut off just after it. So the new era also serves nobody until each node has named it, and the old metas refuse such a node.
A founder whose changed flags leave most metas out does the same. A node with an empty folder has nothing to name. It waits while it reaches no other node and a meta is missing too.

**What is left** is the operator's word that the silent nodes are off.
