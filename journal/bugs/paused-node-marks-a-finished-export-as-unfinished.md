# A paused node marked a finished export as unfinished

**Found by:** a tester (a model), part "backup".

**Showed:** A coordinator that had been replaced woke and wrote the `_started_` marker, and imports then refused the export.

**Cause:** Imports went by the marker, whose writing nothing fences.

**Fix:** They go by `_SUCCESS`. The marker only keeps other exports out.

**Cost:** A stray empty marker may stay in the folder.

**Test:** `TestAnImportGoesByTheListOfAnExportsFiles`.
