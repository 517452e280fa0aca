# replace_where took another table's column for its own

**Found by** a tester (a model), part "leads".

**Showed.** `staging.night = 1` removed rows of `t`.

**Cause.** The qualifier was dropped unread.

**Fix.** It must name the table, or the statement gets 1054.

**Cost.** None.

**Test.** `TestReplaceWhereJudgesItsInputInTheZoneOfEachRow`.
