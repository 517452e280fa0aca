# A cluster of format 1 or 2 with a queued job did not open

**Found by** a tester (a model), who stopped each earlier release with jobs running.

**Showed** The metas logged an unknown field in a ticket, and no node joined.

**Cause.** Tickets had Tables until format 3 gave them Names. Records are decoded strictly, and no stored test cluster had a waiter.

**Fix.** The field is decoded again, and dropped when the job next asks for its table.

**Test.** `TestAJobThatTheFirstReleasesQueuedGetsItsTurn`.
