# repeated-hour-has-two-orders

- **Found by** a tester, which is a model, in its part "queries". Known bugs 7 (first case) and 8.
- **Showed:** In an hour that the session's zone repeats, a UNIQUE TIMESTAMP column had fewer distinct values than rows, joined to itself with extra rows, and its MAX was not the row that sorted last.
- **Cause:** Only a plain ORDER BY went by instant. The rest copied MySQL's answers [without an index](../dialect.md), which differ from its answers with one.
- **Fix:** TIMESTAMPs go by instant against each other, everywhere. The code that copied MySQL's temporary tables is gone. A first judgement was that one rule could not be had, since recorded
  answers of MySQL went by the clock. But MySQL contradicts those itself, so twelve of them left testdata/repeated-hour.txt, and the judge is now the same query in UTC.
- **Cost:** Outside UTC, a conversion for each TIMESTAMP that is compared with another, or grouped.
- **Test:** `TestRepeatedHourHasOneOrder` in test/sql.
