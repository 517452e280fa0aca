# A sound row from Santiago broke its CHECK

**Found by** a tester, which was a model, on real processes.

**Showed.** CHECK TABLE called a row broken that met its CHECK on two TIMESTAMPs in America/Santiago. A restore asks the same zones.

**Cause.** The list of zones (444c3049) lacked that one, and Athens and WET where the system's database does not make them links.

**Fix.** They are listed, and a test compares the list with every zone.

**Cost.** None.

**Test.** `TestAllHasTheOffsetsOfEveryZone`.
