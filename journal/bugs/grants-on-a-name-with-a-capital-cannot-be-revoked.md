# grants-on-a-name-with-a-capital-cannot-be-revoked

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** A grant on `Freight.*` or `d.Orders` could not be revoked, and a second one there wiped the first.
- **Cause:** The engine loads grants under their spelling, and looks them up in lower case.
- **Fix:** Each account's grants are filed anew as they are loaded.
- **Cost:** None.
- **Test:** `TestGrantsOnNamesWithCapitalsAddUpAndAreRevoked` in test/sql.
