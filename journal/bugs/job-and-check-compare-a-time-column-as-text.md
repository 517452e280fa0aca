# job-and-check-compare-a-time-column-as-text

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** A DELETE job, `replace_where` and a CHECK compared a TIME column with a constant as text, so `at < '9:00:00'` removed every row. No release had it: `50a6e60` brought it.
- **Cause:** Their columns had no table's name, by which a comparison tells a column from a computed value.
- **Fix:** They have one.
- **Cost:** None.
- **Test:** `TestAJobRemovesWhatATransactionWould` in test/corrections, which now has such conditions.
