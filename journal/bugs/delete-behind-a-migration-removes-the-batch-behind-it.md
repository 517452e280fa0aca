# A DELETE behind a migration removes the batch behind it (open)

**Found by:** a tester (a model), part "jobs and clients".

**Showed:** The queue had a migration, a large DELETE with a subquery, and a batch. All succeeded, and the batch's rows were gone. 0.6.0 loses them too.

**Cause:** The DELETE's job fails on the new schema before its claim, so `awaitWrite` sets no guard for the statement's second run.

**Not fixed.** A fix that guards from the time at which the job left the queue was not finished.

**Test:** None.
