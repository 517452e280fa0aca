# A tried DELETE that gave way still removed the import that waited for it

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** A DELETE gave way to a unique build, an import waited for it and succeeded, and the DELETE then removed its rows. Two fixes had undone each other.
- **Cause:** A job that is only tried waits for half a second, and that also ended its wait after it had given way. Its statement then ran again, behind the import.
- **Fix:** A tried job that changes stored rows has that limit only until its first claim. A DELETE whose job had claimed its table is never run again.
- **Cost:** Such a job then waits with no limit, until KILL. A DELETE whose job runs out of room after its claim gets 1021.
- **Test:** `TestATriedDeletionKeepsItsPlaceWhenItGivesWay` and `TestATriedDeletionThatHasHeldItsRowsIsNotRunAgain` in test/fence/builds_test.go.
