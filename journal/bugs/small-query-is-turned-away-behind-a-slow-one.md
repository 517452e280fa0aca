# A small query is turned away behind a slow one

**Found by** a tester (a model), part "leads". Script: `small-query-is-turned-away-behind-a-slow-one`.

**Showed.** It got 1038 after 10 s.

**Cause.** Only the oldest account may take the budget past its half, and a waiter gives up after 10 s with no change.

**Open.** No fix has been tried yet.

**Test.** `TestASmallQueryWaitsForASlowOne`, expected to fail.
