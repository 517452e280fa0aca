# A torn JSON row took a sound one with it

**Found by** a tester (a model), part "files".

**Showed** as two rows left out and one counted under `max_bad_rows`.

**Cause.** A bad line was searched for more objects only from its start, where the tear leaves a quote open.

**Fix.** It is also read backwards. If it ends in a whole object with a column, it may not be skipped.

**Cost.** A row that is torn right after a nested object with a column's name fails the import too.

**Test.** `TestATornRowTakesNoSoundOneWithIt`.
