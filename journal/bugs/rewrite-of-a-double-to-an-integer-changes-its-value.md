# A large DOUBLE became another integer

**Found by:** a tester (a model), part "rewrites".

**Showed:** 2^60 was stored as 1152921504606847000.

**Cause:** The conversion went through the shortest text that reads back as that DOUBLE.

**Fix:** It spells all digits.

**Cost:** CHECK TABLE reports a generated integer that 0.6.0 stored wrongly.

**Test:** `TestADoubleKeepsItsValueAsAnInteger`.
