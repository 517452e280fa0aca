# A restore rounds the DECIMALs in JSON

**Found by** a tester (a model), part "operator". Script: `dump-and-restore-round-decimals-in-json`.

**Showed.** `[12345678901234567890.123, 10.50]` came back as `[12345678901234567000, 10.5]`.

**Cause.** A dump has the document as text, whose numbers INSERT reads as DOUBLEs.

**Fix.** [A restore](../restoring.md) reads it as a stored document is read.

**Cost.** It parses such a document twice.

**Test.** `TestARestoreKeepsTheDecimalsOfJSON`.
