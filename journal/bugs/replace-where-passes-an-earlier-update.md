# replace-where-passes-an-earlier-update

- **Found by** a tester, which is a model, in its review of the new order.
- **Showed:** `UPDATE t SET night = 2 WHERE night = 1`, and then `replace_where = 'night = 1'`. The old rows went, and the UPDATE spared the new ones as later. No serial order does that, and as a plain job the UPDATE kept them.
- **Cause:** Three forms of an UPDATE had no place that a replacement waits for. One that waited as a transaction took no ticket, on the wrong guess that only a freed key matters. A backfill counted as a build, which loads pass. A job from a query left the queue when it lost, and ran again behind those that had waited for it. So did a DELETE's.
- **Fix:** A waiting UPDATE joins the queue, with a condition that fits no row: with its own, it held up corrections for as long as it waited. So its workers' job cannot take that place over. A backfill's ticket is marked. A statement keeps its own ticket, under the same number, while its job from a query runs.
- **Cost:** Two writes to the catalog for an UPDATE that meets a job's rows. A `replace_where` waits for a backfill, even one that leaves its condition's columns alone.
- **Test:** `TestAReplacementWaitsForAnEarlierUpdateOfAnySize` and `TestAJobFromAQueryKeepsItsPlaceWhenItRunsAgain` in test/order.
