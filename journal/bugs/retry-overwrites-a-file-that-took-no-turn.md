# RETRY overwrote a later file that had taken no turn

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** An older file's value came back if the pipeline was given `'replace'` only after the failure, or if another import had loaded the later file.

**Cause.** The ticket from a failure was taken to precede all later files, which holds only for those that wait their turn under `'replace'`. A file of another import had no place among the loaded ones.

**Fix.** Only a failure under `'replace'` gives a ticket. A recognized file keeps its place, and a retried file is compared with it whatever its ticket.

**Cost.** Such a retry fails if the two may share a key, until RETRY with FILE. Under `'replace'` too, each retried file now scans the names of the later ones.

**Tests.** `TestAFileThatFailedBeforeOrderMatteredLeavesLaterOnesAlone`, `TestARetriedFileLeavesALaterOneAloneThatAnotherImportLoaded`. An older file that never fails was [another bug](pipeline-overwrites-a-later-file-of-another-import.md).
