# The last moments, and a second catalog

**Problem.** Three silent faults were left, each with a test that was expected to fail or an entry among the known issues. The aim was that whatever a surviving member knows is shown.
The options were weighed on paper, and only the chosen ones were built.

## A shard's last statements

A leader's marks go with its power, and the catalog's record is up to 2 s old.

| Option | |
|---|---|
| Send the prewrites' positions with the call for the commit's timestamp | Free, but that call comes before the decision. A third replica that lags by one entry would roll a confirmed commit back, and that is the likeliest case. |
| Ask every node what it has heard, when a shard restarts | Free, but in a small cluster the client's node is often one of the two that were lost. |
| **The client's node tells the metas, which mark it in memory** | Chosen. All hear within a second, which is less than a reboot or a lease takes. The commit waits for one of them only if its node shares a computer with a replica, so a large cluster hardly ever waits. |

Any meta takes the news, so it adds no sync and no work for etcd. A commit that no meta hears of within a second is confirmed all the same, and its node keeps trying.
On three nodes, where every commit waits, 16 connections made 4 to 14% fewer inserts than without the wait, for 2 to 12% more CPU each. Those are three pairs run side by side on a very busy machine.
Three pairs in turn were too noisy to tell: they ranged from 26% fewer to nearly three times as many.

**What is left.** The leader, the client's node and one meta know of a commit when it is confirmed. If all three lose their memory at once, and every disk with the entry is lost, then
the survivors are in exactly the state of a run in which the client never got an answer. That run must recover by itself, so no rule can stop this one.
A meta that is away as the shard restarts is not waited for, since a lost zone would then stop every restart.

## A catalog that is a moment old

One node's disk has each revision before anything rests on it, but only that node refused an older catalog. Now the elected meta records its objection, and refuses everybody.
A new era first asks the nodes that had leases, so that none that runs is overtaken. A closed port answers at once, and a silent node costs 3 s.

Remembering refusals had been rejected, since a node that had followed a wrong catalog would stop the right one. But a node of one of this catalog's own eras, at a later revision, is proof of a loss.
Only a node of an unknown era may be the wrong one, so that stops no catalog which most nodes have accepted.

**What is left.** While every node that has seen more is stopped, the others see a power cut after which those nodes stay down, and must go on.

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
