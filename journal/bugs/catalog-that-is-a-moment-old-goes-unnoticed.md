# catalog-that-is-a-moment-old-goes-unnoticed

- **Found by** a model, as known bug 17.
- **Showed:** Every meta started from a copy under a second old, and every node had crashed. The nodes served, without a confirmed schema change, and with timestamps that they had used before.
- **Cause:** A node noted the catalog's revision once a second, whatever it had confirmed since.
- **Fix:** A commit, a schema change, a claim and a job's end wait until the revision is [noted on a disk](../identity.md#a-catalog-that-is-a-moment-old): the node's own, or after 250 ms another's.
- **Cost:** Two syncs on a node for the first such statement at each new revision. A node whose disk hangs asks two others.
- **Test:** `TestCatalogThatIsOnlyAMomentOldIsNoticed` in test/meta. It used to put back an old note by hand, and now holds the periodic one at a hook.
- **Later:** A node that had seen less still served that catalog, until [the catalog recorded objections](../last-moments.md#a-catalog-that-is-a-moment-old).
