# union-of-timestamps-with-other-precisions-loses-rows

- **Found by** a tester, which is a model, in its part "review".
- **Showed:** In a repeated hour, a UNION of a TIMESTAMP and a TIMESTAMP(3) took two instants for one.
- **Cause:** Their merged type was a DATETIME.
- **Fix:** It is a TIMESTAMP, as in MySQL. So is LAG's of one.
- **Cost:** None.
- **Test:** `TestRepeatedHourHasOneOrder` in test/sql.
