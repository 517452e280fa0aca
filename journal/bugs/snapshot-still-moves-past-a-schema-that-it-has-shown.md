# A snapshot still moved past a schema that it had shown

- **Found by:** a tester (a model), part "clients".
- **Showed:** A transaction counted two columns in a SET, and later three.
- **Cause:** A look at the schema was guessed from a query that had looked up no key.
- **Fix:** Listing databases or tables records it too.
- **Cost:** None.
- **Test:** `TestASnapshotStaysWithASchemaThatItHasShown` in test/transactions/tries_test.go.
