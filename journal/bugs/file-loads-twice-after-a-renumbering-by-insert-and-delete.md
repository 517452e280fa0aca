# A file loads twice after a renumbering by INSERT and DELETE

**Found by** a tester, a model, in the part review.

**Showed** After `INSERT INTO t SELECT id + 100 … FROM t` and a DELETE of the first rows, their file loaded again.

**Cause** A query's rows left a note for files only if the table generated its keys.

**Fix** Rows that are made of the table's own leave one too. A file whose keys are all still there passes under `on_duplicate`.

**Cost** After such an INSERT, an earlier night that was deleted needs `reload`.

**Test** `TestAFileIsRefusedOnceItsTableHasRenumberedItByAQuery`.
