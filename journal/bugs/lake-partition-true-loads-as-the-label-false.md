# lake-partition-true-loads-as-the-label-false

- **Found by** a tester, which is a model, in its part "connectors".
- **Showed:** A partition of true was stored as `'false'` in `ENUM('false','true')`.
- **Cause:** It was spelt 1 for any column, which an ENUM reads as its first label.
- **Fix:** The log keeps the word, and the reader spells it for its column.
- **Cost:** None.
- **Test:** `TestABooleanPartitionIsSpeltForItsColumn` in test/sources.
