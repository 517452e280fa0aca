# two-damaged-stores-wait-for-each-other

- **Found by** a fault check of 0.4, run by a model. It is number 32 of the known bugs.
- **Showed:** Two nodes whose data did not open waited for ever if the third node lacked a write. Emptying them lost it.
- **Cause:** A node whose data did not open ran no Raft, so nobody could get the entries in its whole log.
- **Fix:** Such a node runs its logs alone, without a lease. Its replicas are quarantined: they vote, lead until a whole replica has caught up, and cut or delete nothing. It is then rebuilt as a running damaged node is.
- **Cost:** Its logs grow while it waits.
- **Test:** `TestStoresThatDoNotOpenPassTheirLogsToTheNodeThatLags` in test/replication.

If both logs are damaged too, or were cut past the third node's, a confirmed write may be on no readable disk. Nothing can
show that it is not, so going on stays the operator's choice. A store whose data opens, and fails only as the logs are loaded, waits as before.
