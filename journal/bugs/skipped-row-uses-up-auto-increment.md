# skipped-row-uses-up-auto-increment

- **Also:** replace-where-judges-rows-by-ids-they-never-get
- **Found by** a tester, which is a model, in its part "jobs".
- **Showed:** A skipped row's id raised the counter. `replace_where = 'id >= 1000'` refused rows that would get such ids.
- **Cause:** Ids were noted before rows were judged, and the pass that only counts judged ids from 0.
- **Fix:** The highest id is taken from good rows. A condition that reads the id judges generated ones only once they are real.
- **Cost:** Such an import finds those bad rows after it has reserved their ids.
- **Test:** `TestSkippedRowOfAnImportLeavesTheCounterAlone`, `TestReplaceWhereJudgesTheIDsThatRowsGet` in test/sql.
