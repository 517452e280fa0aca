# Moving a replica without giving a machine two votes

A shard on machines a, b and c moves its replica from one node of b to another. Any one machine must be able to go at every step.

| Option | |
|---|---|
| Promote, then remove the old voter on the same machine | Has four voters meanwhile, two of them on b. A leader that is cut off just then makes that last. |
| Remove, then promote | Has two voters meanwhile, and can lose neither a nor c. |
| One joint change | Chosen. Both sets have one voter on each machine. |

`Config` keeps both voters in its list, and names the one that joins and the one that leaves. So `Majority`, by which a restarted replica decides, is the only rule that had to learn of it.

A swap needs nothing of the voters that stay: it trades a replica for a fit one, which costs neither a vote nor a good copy.
That also ends moves off full disks. The leader leaves the joint state by an entry of its own, so that it can first hand over if it is the one that goes.

## A leader that is lost as the swap ends

Raft counts on the old voter until the others have heard that its removal is committed. Ours erases its replica on the catalog's word, and that stopped a shard.

| Option | |
|---|---|
| Record a removal only once most of the remaining voters have applied it | Not enough. The leader is one of those, and the follower with the longest log may be the one that has not. |
| Take the logged change whose version the catalog has | A deposed leader's entry can have the same version. |
| Survey again when there is no leader | A replica that surveys gives up its trust, and then waits for the one that is lost. |
| Work the removal out from the catalog | Chosen. If its version is the next, and one member is missing, only one change can have been committed. |

One step is enough: whoever has logged a later change was told with it that the one before is committed.
