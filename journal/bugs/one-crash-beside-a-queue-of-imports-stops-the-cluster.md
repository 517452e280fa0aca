# One crash beside a queue of imports stops the cluster

**Found by:** a tester (a model), part "scale".

**Showed:** One node of three crashed while 1,200 imports waited. The other two stopped serving, and grew from 1 GiB to several.

**Cause:** One successor adopted all the jobs at once. Each of its calls fetched and applied its own copy of all recent changes. Every waiter also woke at each change of any job, and asked the metas every 5 s.

**Fix:** A node adopts eight jobs at a time, and its jobs' calls to the metas go through short lines. A waiter wakes only when its own record changes, or that of a ticket some places ahead. One timer notices for all that the metas are gone. A write that keeps losing pauses.

**Cost:** A node's jobs join the queues one at a time.

**Test:** `TestABacklogCostsTheMetasAFewCallsForEachJob`.

**The script can still fail,** as it did in one of three runs on 6e39ff5d, with one abort 8 s after the crash. It counts every "aborting" in the logs as an import's.
That run's logs were not kept. In a repeat with the same symptom, the job was a hidden group, whose abort [ends none of its members](../batches-as-one.md). Neither the script nor the log was changed.
