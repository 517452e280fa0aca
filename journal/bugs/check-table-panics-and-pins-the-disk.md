# CHECK TABLE panicked after a small correction, and pinned the disk

**Found by** a tester (a model), part "jobs".

**Showed.** CHECK TABLE said OK while every replica logged a recovered panic. The cursor stayed open, so dropped tables kept their space.

**Cause.** An iterator opens the runs' records only if a reader needs a run. The replicas' hash also walks unpacked runs, which readers
don't need. And `withCursor` closed its cursor without `defer`.

**Fix.** The hash opens the records itself, and the cursor closes in any case. It costs nothing.

**Tests.** `TestAnIndexWithOnlyUnpackedDeletionsHasAHash`. A recovered panic in a member's log also fails the test whose cluster it is.
