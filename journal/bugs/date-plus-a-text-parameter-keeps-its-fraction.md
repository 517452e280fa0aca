# A date plus a text parameter kept its fraction

- **Found by:** a tester (a model), part "queries".
- **Showed:** `day + ?` with `'7.5'` added 7.5 to the date's digits. MySQL adds 7 with a warning, which fails a write.
- **Cause:** Beside any date or time, a parameter that is no date was read as a DECIMAL. Beside a DATE, MySQL reads an integer, except to divide.
- **Fix:** So does Bulkhead.
- **Cost:** Such a write gets 1292. A parameter that is sent as a DECIMAL still keeps its fraction, which MySQL rounds.
- **Later:** Such a fraction [is refused](../result-types.md#what-is-refused), since MySQL has no one answer.
- **Test:** `TestAParameterBesideADateHasMySQLsValueOrIsRefused` in test/sql/meaning_test.go.
