# json-decimal-prints-as-a-double

- **Found by** a tester, which is a model, in its part "answers".
- **Showed:** The DECIMAL 1000000000000000.0 in JSON prints as 1e15. The value is the same.
- **Cause:** A whole DOUBLE up to 2^53 is kept, and stored, as a DECIMAL with one place.
- **Fix:** **Open**, and no fix was built. Stored text does not tell the two apart, so printing it as a DECIMAL would respell the DOUBLEs that are stored.
- **Cost:** None.
- **Test:** `TestLargeDecimalInJSONKeepsItsSpelling` in test/sql is expected to fail.
