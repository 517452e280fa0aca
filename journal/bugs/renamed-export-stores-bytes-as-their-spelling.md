# A renamed export stored bytes as their spelling

**Found by:** a tester (a model), part "caveats".

**Showed:** The bytes `ab` came back as the six characters `\x6162`.

**Cause:** Only a file's name said how its bytes are spelt.

**Fix:** With no `binary_format`, such text has two readings, and is refused.

**Cost:** A file whose raw bytes look like that needs `binary_format = 'raw'`.

**Test:** `TestARenamedExportAsksHowItsBytesAreSpelt`.
