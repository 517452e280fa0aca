# Import behind a rewrite loses a renamed column

**Found by:** a tester (a model), part "rewrites".

**Showed:** An import stored NULL for a column that a rewrite had renamed.

**Cause:** Replan took a rewritten table for another one.

**Fix:** It goes by the table's first id, and always reads the statement afresh. Such an import also records the names that it found, for a rename that comes before its plan is saved.

**Cost:** None.

**Test:** `TestAnImportBehindARewriteNoticesARenamedColumn`.
