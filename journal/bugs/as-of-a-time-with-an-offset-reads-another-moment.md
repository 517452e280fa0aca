# AS OF a time with an offset read another moment

**Found by:** a tester (a model), part "backup".

**Showed:** Outside UTC, a time such as `2027-01-05T03:00:00+02:00` was off by the session's offset.

**Cause:** A cast turned the text into UTC's clock, which was then read in the session's zone.

**Fix:** Text that ends in `Z` or an offset is an instant, in any session.

**Cost:** None.

**Test:** `TestATimeWithAnOffsetIsTheSameInEveryZone`.
