# LOAD DATA ignores `date_format` in SET

**Found by** a developer (a model), by running the testers' earlier scripts again.

**Showed.** Under `date_format = 'dmy'`, `SET day = NULLIF(@d, '')` stored 2003-04-27 for `03/04/27`, as in [an earlier bug](trimmed-field-escapes-decimal-separator-and-date-format.md). No release has it again: it came back in `c816f6ff`.

**Cause.** That change had LOAD DATA's expressions read a date as MySQL's do, even with `date_format` or `two_digit_years`. The earlier bug's test covered only IMPORT.

**Fix.** MySQL's reading holds only if neither option says otherwise.

**Cost.** None.

**Test.** `TestTheExpressionsOfLoadDataHeedItsOptions`.
