# A lost night still counted as loaded

**Found by:** a tester (a model), part "operator".

**Showed:** Its label answered `succeeded` after `accept-loss`, and none of its rows was there.

**Cause:** Any whole job in the history vouched for the forgotten ones. But the history also keeps each table's latest job of each kind, however old.

**Fix:** A whole job vouches for them only if it was claimed after all of them were settled. Otherwise they count as lost, and the list says so.

**Cost:** Forgotten jobs that are whole may count as lost too.

**Test:** `TestOnlyALaterWholeJobVouchesForTheForgottenOnes`, `TestAJobThatIsKeptAsTheLatestOfItsKindBoundsNoForgottenOne`.
