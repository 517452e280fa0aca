# json-lookup-walks-the-whole-document-for-each-row

- **Found by** a tester, which is a model, in its part "review".
- **Showed:** Looking each row up in one JSON document took hundreds of times as long. No release had it: `60cbd8a` brought it.
- **Cause:** Each call measured its arguments and its result.
- **Fix:** An argument's document is not measured, nor is a part of it that a lookup gives.
- **Cost:** None.
- **Test:** `TestLookupDoesNotMeasureItsDocument` in internal/data/sqlexpr.
