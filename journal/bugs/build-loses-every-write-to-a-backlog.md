# Build loses every write to a backlog

**Found by:** a developer (a model), with a zone, a node and the elected meta lost in turn on 48 nodes.

**Showed:** An index build failed with "no majority of the metas answers", long after they were back.

**Cause:** By reading: its step depended on the whole queue, and took a call for each key. It lost for a minute to the batches that were joining.

**Fix:** A step does not read the queue, since nobody can be ahead of it. Any transition that has lost twice fetches its keys in one call.

**Cost:** None.

**Test:** `TestABuildsStepDoesNotLoseToThoseWhoJoinTheQueue`.
