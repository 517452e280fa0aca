# A copy that a majority needed waited behind rate-limited ones

**Found by:** a tester (a model), part "core".

**Showed:** No write succeeded until the limit was lifted.

**Cause:** All copies shared four slots, and a copy's urgency was judged only once.

**Fix:** Urgent copies have slots of their own. One that becomes urgent is begun again as such.

**Cost:** That copy loses its progress.

**Test:** `TestACopyThatAMajorityNeedsWaitsForNoOthersSlot`, `TestACopyThatAMajorityComesToNeedLeavesTheLimit`.
