# After a rename, a view read another table's column

**Found by:** a tester (a model).

**Showed:** `customer IN (SELECT customer FROM closed)` became true of every row once that column of `closed` had another name, and a DELETE through the view removed them all. A NATURAL JOIN lost its condition.

**Cause:** A view hid the columns that its tables had gained, but forgot those that they had lost, so the name was found in the outer query.

**Fix:** A lost column keeps its name in the view, and reading it gives 1356, as in MySQL.

**Cost:** None.

**Test:** `TestAViewWhoseColumnIsGoneReadsNoOther`.
