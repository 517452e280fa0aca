# An index on the year of a TIME missed all rows

**Found by:** a tester (a model), part "caveats".

**Showed:** `YEAR(t) = YEAR(NOW())` found nothing, and a generated DATETIME had the date 1970-01-01.

**Cause:** A TIME that is read as a date stands on today's, and only the clock's own functions were refused.

**Fix:** Such a definition gets 1235, since no stored value can be right. An existing index of this kind is never read.

**Cost:** An existing generated column keeps 1970-01-01, so that its table can be written, altered and restored.

**Test:** `TestNothingIsGeneratedFromTheDateOfATime`. `TestWhatAnExpressionReadsOfItsSessionIsKnown` tries every function.
