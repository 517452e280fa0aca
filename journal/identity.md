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

A meta that was given up gives way to its own cluster whatever it holds, since the operator has accepted that loss.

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
