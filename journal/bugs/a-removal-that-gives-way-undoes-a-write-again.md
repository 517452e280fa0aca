# A removal that gives way undoes a write, again

**Found by:** a tester, a model, on 0.8.0. 0.7.0 had fixed it.

**How it showed:** An INSERT waited for a `replace_where`, which then gave way to an index build. The INSERT succeeded, and the job removed its row.

**Cause:** When tickets replaced the old queue, giving up a claim freed the job's rows again, and a test asserted that.

**Fix:** The job holds its rows from its first claim until it ends, also through a rewrite's swap.

**Cost:** Writes to those rows wait for the index build too, and get 1213 if that outlasts their patience.

**Tests:** `TestAJobKeepsItsTicketThroughATakeoverARestartAndGivingWay`, `TestARemovalThatHasGivenWayHoldsItsRowsThroughARewriteUntilItEnds`.
