# A replace_where gets 1213 for another night's skipped rows

**Found by:** a tester, a model, who tried the fixes of the order of statements.

**How it showed:** One night was to be replaced, and waited. Another was sent again, and all its 30,000 rows were skipped. The `replace_where` was refused on each try.

**Cause:** An import that skips many keys records only the first and the last. That range was set against the condition's bounds on the primary key, which for `night = 5` are the whole table.

**Fix:** The removal reads the stored rows in that range, and is refused only if it would take one. So does the job of a DELETE or UPDATE.

**Cost:** The coordinator reads the condition's columns of the whole range, where it used to refuse.

**Left:** `TestAReplaceWhereJudgesTheRowsOfALargeSkip`.

**Test:** A row that only lies between skipped keys still refuses it. `TestAReplaceWhereTakesARowThatOnlyLiesAmongThoseOfALargeSkip` is expected to fail.
