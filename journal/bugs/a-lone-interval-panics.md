# An INTERVAL that shifts no date gives an internal error

**Found by** a tester (a model), as a lead with no script.

**Showed.** `DAYOFWEEK(INTERVAL 1 DAY)` and a dozen other forms logged a panic, and a CHECK with one was stored.

**Cause.** The parser takes an INTERVAL for a value anywhere, and the planner refused only one that stood alone.

**Fix.** Each parsed statement is checked once, and gets 1064 as in MySQL. A CHECK that is already stored is read as before.

**Cost.** None.

**Test.** `TestAnIntervalThatShiftsNoDateIsASyntaxError`.
