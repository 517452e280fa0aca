# A date divided by a text parameter is a DOUBLE

**Found by:** a tester (a model), part "queries".

**Showed:** `day / ?` gives 2895728.714285714, where MySQL gives a DECIMAL with four places.

**Cause:** Not traced beyond the typing of the parameter.

**Fix:** None yet.

**Cost:** None.

**Test:** `TestADateDividedByATextParameterIsADecimal`, which is expected to fail.
