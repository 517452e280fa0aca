# The text 'true' became an ENUM's label '1'

**Found by** a tester (a model), part "rewrites".

**Showed** in a MODIFY to `ENUM('0', '1')`, where MySQL gives 1265.

**Cause.** SQL's text was marked as a typed file's value, which may be a boolean.

**Fix.** It is plain text to an ENUM. Generated columns keep the old reading, since their older rows are worked out when read.

**Cost.** None.

**Test.** `TestTheTextTrueIsNoDigitInAnEnum`.
