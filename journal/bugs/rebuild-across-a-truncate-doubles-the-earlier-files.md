# A rebuild across a TRUNCATE doubled the earlier files

**Found by** a tester, which was a model, on real processes.

**Showed.** A table was filled from `t` before and after a TRUNCATE of that, and took its name. The first night then loaded twice.

**Cause.** A donor displaces an earlier one with the same names, so that a nightly staging table does not fill the list. That left no trace.

**Fix.** The later donor records it, and an heir then demands `mark_loaded` as after an expired donor.

**Cost.** Such a table doubts new files too, until it is marked. The record is not handed on, or each staging table that gets a row from its target would be in doubt. So a second rebuild with no import in between still loses it.

**Test.** `TestATableThatWasFilledAcrossATruncateDoubtsItsEarlierFiles`.
