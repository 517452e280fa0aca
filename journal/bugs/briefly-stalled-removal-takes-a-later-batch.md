# A removal whose node stalls briefly takes a later batch

**Found by** a model, which read the rule for late statements.

**Showed.** A `replace_where` went to a node that was paused for 0.4 s. It removed the row of a batch that another node had been sent 0.1 s after it.

**Cause.** A statement counted as on time for a second, since all that could be done with a late one was to refuse it.

**Fix.** One that is over 50 ms late gets [the timestamp of its arrival](../the-timestamp-of-an-arrival.md), and spares later rows.

**Cost.** One more call to the meta for a late import or job. A TRUNCATE, DROP or RENAME that is held up for 50 ms beside a feed is refused.

**Test.** `TestACorrectionWhoseNodeStallsBrieflySparesALaterBatch`, `TestAWriteWhoseLineComesLateTakesNoRowOfTheMeantime`. The first used to log in during the pause, so that its statement really was the later one.
