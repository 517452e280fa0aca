# two-damaged-stores-wait-for-each-other (open)

- **Found by** a model that listed the known bugs from the manual and the journal. Known bug 32.
- **Shows:** Two nodes whose data does not open wait for ever, if only their logs have a confirmed write.
- **Cause:** Neither may be emptied until the third has all that it has, and neither runs its logs to pass that on.
- **Attempt:** `34d5d3a` ran such a node's logs alone, quarantined and without a lease. It mostly worked, and a tester found no loss. But in one full test run the third node
  stayed "catching up" on two shards of three for a minute, and the cause was not found. It changed who votes, so it was undone. It is the place to start.
- **No fix is possible** where both logs are damaged, or were cut past the third node's.
- **Test:** `TestStoresThatDoNotOpenPassTheirLogsToTheNodeThatLags` in test/replication, expected to fail.
