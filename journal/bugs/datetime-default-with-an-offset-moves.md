# datetime-default-with-an-offset-moves

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** `DATETIME DEFAULT '2027-07-01 10:00:00+00:00'` stored another time for each writer's zone.
- **Cause:** The text was kept, and read at each write.
- **Fix:** A DATE's or DATETIME's constant with an offset is stored as the defining session's clock reading. A default of an earlier release stays as it is until it is set again.
- **Cost:** None.
- **Test:** `TestAnswersAsMySQL` (testdata/carrying.txt) in test/sql.
