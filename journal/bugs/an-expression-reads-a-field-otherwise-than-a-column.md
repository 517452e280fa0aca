# An expression read a field otherwise than a column

**Found by** a tester (a model), part "files". The fixer (a model) found the cases of EXTRACT and HOUR.

**Showed** as 2005-01-27 for `DATE(@x)` of Oracle's `05-JAN-27`, and 2065 for a YEAR of `65` through NULLIF under `two_digit_years = 1950`.

**Cause.** Expressions gave the column's parser another order of the parts, and kept its reading only under some options. YEAR, EXTRACT of a date, and clocks with points were left to SQL.

**Fix.** An expression takes the reading of the column's own parser, under the same options. Only LOAD DATA keeps MySQL's.

**Cost.** None known.

**Test.** `TestAFieldMeansTheSameInAColumnInSetAndInWhere`.
