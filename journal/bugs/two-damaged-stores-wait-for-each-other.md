# two-damaged-stores-wait-for-each-other

- **Found by** a fault check of 0.4, run by a model. It is number 32 of the known bugs.
- **Showed:** Two nodes whose data did not open waited for ever if the third node lacked a write. Emptying them lost it.
- **Cause:** A node whose data did not open ran no Raft, so nobody could get the entries in its whole log.
- **Fix:** Such a node runs its logs alone, without a lease. Its replicas are quarantined: they vote, lead until a whole replica has caught up, and cut or delete nothing. It is then rebuilt as a running damaged node is.
  Two that each need a snapshot don't wait for each other, if the third has all of their logs.
- **Cost:** Its logs grow while it waits.
- **Test:** `TestStoresThatDoNotOpenPassTheirLogsToTheNodeThatLags` in test/replication; `TestLateAnswerToAnEarlierTermCostsNoSnapshot` in replica; `TestLogsWithoutDataDoNotWaitForEachOtherToCatchUp` in membership.

## Why the first attempt was undone

With `34d5d3a` the third node now and then stayed "catching up". That was an older bug. A follower holds an append back while it fetches the files, and a restart
brings several elections. If the sender had been elected again meanwhile, Raft answered with the new term and index 0, which the leader took for an empty log.
It then offered only snapshots. A whole leader sends one, which hid the bug, but one without data cannot. A leader now ignores that answer.

## What is left

If both logs are damaged too, or were cut past the third node's, a confirmed write may be on no readable disk. Nothing can
show that it is not, so going on stays the operator's choice. A store whose data opens, and fails only as the logs are loaded, waits as before.
Relaxing that rule was weighed twice and is no fix: entries that are cut from both logs and absent from the third node are only in the stores that it would erase.
A test that expected it to be relaxed was so asking for lost writes. `TestTwoStoresThatDoNotOpenAreKeptForWritesThatOnlyTheyHave` replaces it, and `status` now says that this wait will not end.

## When only one log was cut

A developer (a model) found a case that did have a right answer. Each node cuts its log by itself, so one of the two may still have what the third lacks.
If the other was elected, it offered snapshots that it did not have, for ever. Such a leader now hands over to another that keeps up, every few seconds until one can help.
The first try looked for a snapshot under way at each tick, and never saw one, since it fails at once. **Test:** `TestALogWithoutDataHandsOverToOneThatReachesFurtherBack`.
