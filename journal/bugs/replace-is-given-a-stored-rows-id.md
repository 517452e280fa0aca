# replace-is-given-a-stored-rows-id

- **Found by** a tester, which is a model, in its part "clients".
- **Showed:** A REPLACE or upsert that left its id to the table got that of another client's confirmed row, and removed it. No release had it: `21dddad` brought it.
- **Cause:** A blind INSERT with its own id raised the counter after taking its commit timestamp. A snapshot in between saw the row, and was given its id.
- **Fix:** It raises the counter before the timestamp. Whoever still gets that id has an older snapshot, and so a conflict and another try.
- **Cost:** One more call to the meta for such an INSERT, to confirm its grants first: without it, a revoked user moved the counter. A plain INSERT that loses this race gets 1062, as in MySQL.
- **Test:** `TestGivenIDRaisesTheCounterBeforeItsRowCanBeSeen` in test/transactions.
