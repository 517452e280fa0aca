# The only right replica was erased after an upgrade

**Found by** a tester (a model), with the script of this name.

**Showed.** Under 0.3.0 one replica lost rows and a second copied it. After the upgrade the third node was emptied, with the rows that only it had. There were three ways:
the pair outvoted it in another table, where they lacked only an UPDATE; a bit flipped in one of its files; or 0.4 had run in between.

**Cause.** A repair empties the whole node. But the doubt of [an old pair](wrong-replica-and-its-copy-outvote-the-right-one.md) went by one table, and the check before the repair asked only whether the others' files could be read.

**Fix.** On the shards where no two other replicas are known to be independent, the node's entries are counted against theirs over all tables. One that has more is not outvoted by them, and is not emptied.
The count is a sum, not table by table, so that a lone wrong replica which lacks a few deletes and many rows is still repaired.

**Open until 0.6.0**, which [closed it](../lost-data.md#who-may-be-outvoted). 0.4 raised the stores' format and noted no origins, so the pair then passes for independent. A marker could have this release doubt every store of 0.4 too. That was weighed and not done:
the CHECK TABLE after each upgrade would then leave a lone replica that lacks deletes in service, and every node would compare all its shards. A store that does not open cannot be counted, and is emptied as before. So is a damaged one beside two independent replicas that are both wrong.

**Cost.** Before its repair a node compares its shards whose other replicas are unconfirmed copies, from before 0.4, or only one. A wrong replica with more entries than such a pair now waits for the operator even if its files are damaged.

**Test.** `TestACopyFromBeforeOriginsDoesNotOutvoteInOneTableWhoHasMoreOfAnother` and `TestADamagedNodeIsKeptWhileItHasRowsThatACopyAndItsSourceLack` in test/replication, which fail without the fix.
`TestACopyFromBeforeOriginsOutvotesNobodyAfterTheNextRelease` covers the rest.
