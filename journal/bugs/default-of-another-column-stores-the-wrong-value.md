# default-of-another-column-stores-the-wrong-value, joined-update-takes-default-of-the-other-table

- **Found by** a tester, which is a model, in its part "writes".
- **Showed:** `SET b = DEFAULT(a)` stored b's default, and a joined `SET invoice.status = DEFAULT` that of a namesake.
- **Cause:** The engine drops DEFAULT's column, and looks up the assigned one by its bare name.
- **Fix:** The planner resolves both (planner/default.go), also in a select list or a condition.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/syntax.txt) in test/sql.
