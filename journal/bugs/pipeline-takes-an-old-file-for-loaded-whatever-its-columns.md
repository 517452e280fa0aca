# A pipeline took a file of an earlier release for loaded, whatever its columns

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** 0.8.0 had imported a file without one of its fields. A pipeline that wanted the field called the file `loaded`.

**Cause.** A load with no shape passed for one of any shape. That was meant for files that were only marked.

**Fix.** Marked files have a shape of their own, and an unknown one matches none. The pipeline fails such a file, and names `mark_loaded`.
To read the file and compare it with the sample that 0.8.0 stored would spare most users that step. But the sample has eight rows, and a column that is empty in those would pass.

**Cost.** One IMPORT with `mark_loaded` for a folder that an earlier release has loaded. New files load meanwhile.

**Test.** `TestAPipelineDoubtsAnOldFileThatWasImportedWithOtherColumns` in test/upgrade.
