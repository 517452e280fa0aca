# `label = NULL` made later imports load nothing

**Found by** a tester (a model), part "clients".

**Showed.** Each night's import attached to the first one, whose label was the text 'null'. And `null = NA` made NULL of `na`.

**Cause.** Any keyword passed for an option's value, and every unquoted value was put in lower case.

**Fix.** NULL is a syntax error there, and the value of `null` keeps its case. An unquoted label stays in lower case, so that it finds its older job.

**Cost.** None.

**Test.** `TestOptionIsNeverNullAndTheSpellingOfNullKeepsItsCase`.
