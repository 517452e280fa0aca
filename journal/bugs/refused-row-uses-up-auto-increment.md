# refused-row-uses-up-auto-increment

- **Also:** skipped-duplicate-leaves-a-hole-in-a-statements-ids, long-insert-gets-ids-that-are-not-consecutive
- **Found by** a tester, which is a model, in its part "writes" (the hole: "apps").
- **Showed:** One refused row with id 2147483647 ended a table's ids. One statement's ids had holes, or other statements' ids among them.
- **Cause:** Each batch was numbered before its rows were judged.
- **Fix:** A statement reserves for all its VALUES, and only a stored row uses a value or raises the counter. A blind INSERT raises it after its keys are locked. A generated id that meets 1062 is lost, as in MySQL.
- **Cost:** An INSERT that gives an id and then generates one is planned twice. After a skipped duplicate, a unique key that has the id among other columns is read row by row.
- **Test:** `TestRefusedRowLeavesTheCounterAlone`, `TestSkippedRowPassesItsIDOn`, `TestLongInsertGetsConsecutiveIDs` in test/sql.
