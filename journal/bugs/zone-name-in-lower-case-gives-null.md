# zone-name-in-lower-case-gives-null

- **Found by** a tester, which is a model, in its part "queries".
- **Showed:** CONVERT_TZ gave NULL for 'europe/oslo'.
- **Cause:** Go's lookup heeds case.
- **Fix:** Go cannot list its zones, so a name is also tried in capitals and in the database's usual spelling.
- **Cost:** None.
- **Test:** `TestEveryZoneIsFoundInAnyCase` in timezone checks every name that Go has.
