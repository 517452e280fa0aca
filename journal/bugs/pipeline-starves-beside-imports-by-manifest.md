# A pipeline starved beside a feed of imports by manifest

**Found by** a tester (a model), which tried to break [the fix of the survey](pipeline-overwrites-a-file-imported-during-its-survey.md), on real processes with no fault.

**Showed.** Four clients sent one-row imports by manifest from another folder. A pipeline under `'replace'` loaded none of ten files in 30 s.

**Cause.** Any running import by a manifest set the file back, for longer each time. At each try another one was running.

**Fix.** The survey waits up to 2 s for the imports that it finds. Those that come meanwhile are later than the file, and need no check.

**Cost.** A removal that waits for the file can wait those 2 s more. Longer imports by manifest still hold the pipeline up for as long as they overlap.

**Test.** `TestFilesLoadBesideImportsByManifestOfWhichOneAlwaysRuns`.
