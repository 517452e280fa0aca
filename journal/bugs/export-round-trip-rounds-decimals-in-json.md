# An export and its import rounded the decimals in JSON

**Found by:** a tester (a model), part "backup".

**Showed:** 1234567890.123456789012345678 came back as a double, or was refused.

**Cause:** The import read every number of a document as a double.

**Fix:** The files of an export are read as stored documents are.

**Cost:** It waits for cluster version 6.

**Test:** `TestAnExportKeepsTheDecimalsInJSON`.
