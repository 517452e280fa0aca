# Twenty writes a second starved an UPDATE

- **Found by:** a tester (a model), part "caveats".
- **Showed:** An UPDATE of 45,000 rows worked for 50 s and got 1213.
- **Cause:** Only a DELETE became a job when it kept losing.
- **Fix:** An UPDATE does so too, unless it has only a few rows.
- **Cost:** The table's open writers get 1213 when that job claims it. An UPDATE with a join, a subquery or a LIMIT [reserves its rows](small-writes-starve-a-long-update.md) instead.
- **Test:** `TestAStarvedUpdateBecomesAJob` in test/corrections/choice_test.go.
