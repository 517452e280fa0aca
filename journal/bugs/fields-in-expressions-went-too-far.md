# The reading of fields in expressions went too far, and not far enough

**Found by** a tester (a model) who reviewed that change.

**Showed** as a time with Z that `CONVERT_TZ` converted twice, and a JSON string where `IF` had chosen a constant with the field's text. Also, any `REPLACE` that might add a point escaped the decimal comma, a printed quotient passed for the file's text, and `decimal_separator = '.'` did not apply.

**Cause.** The chosen branch was guessed from the result's text, and the others were cases that the rules lacked.

**Fix.** Each branch notes that it was chosen. `CONVERT_TZ` gets the clock's time. Only a comma made a point counts as SQL's spelling, and a printed number is left alone.

**Cost.** Expressions on fields get no kernel under either `decimal_separator`.

**Test.** `TestOnlyTheFieldItselfIsReadAsAField`.
