# short-pause-lets-a-later-import-overtake-a-truncate

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** A waiting TRUNCATE whose node paused for 6 s ran after the import that was queued behind it, and removed its rows. Both gave OK.
- **Cause:** The elected meta drops the ticket of a lapsed lease, and the waiter then joined the queue anew. So did an ALTER that had lost its turn.
- **Fix:** A dropped ticket leaves a receipt, and a waiter knows that it has queued, which outlasts the receipt. Either ends the statement with 1297.
  Keeping the place instead would let a dead node's waiter hold up others, unless whoever passes it evicted it: a second state for every ticket.
- **Cost:** After a lapse a waiting migration must be sent again, even if nobody has passed it.
- **Test:** `TestDroppedWaiterDoesNotQueueAgain` and `TestDroppedTurnIsNotPassedOn` in internal/cluster/catalog.
