# A long error kept its job from ending

**Found by:** a tester (a model), part "access".

**Showed:** A migration that failed on a value of 9 MB ran again and again, until it was aborted as stalled.

**Cause:** The error quoted the value, and did not fit a catalog write.

**Fix:** The catalog cuts any job's error to 16 KiB.

**Cost:** A long error loses its middle.

**Test:** `TestALongErrorStillEndsItsJob`.
