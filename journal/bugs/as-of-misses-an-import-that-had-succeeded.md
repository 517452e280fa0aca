# As of misses an import that had succeeded

**Found by:** a tester (a model), part "storage".

**Showed:** AS OF a time after an import lacked its rows.

**Cause:** A node could hear of the publication before its time was noted.

**Fix:** The time is noted with the mark, which comes before any reply.

**Cost:** None.

**Test:** `TestAChangeOfATableHasItsTimeBeforeAnyReplyShowsIt`.
