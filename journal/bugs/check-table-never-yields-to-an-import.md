# CHECK TABLE never yields to an import

**Found by** a tester (a model), part "history".

**Showed** By reading: a check took its share of the cores beside a large import, against the manual.

**Cause.** It read the import's size from the jobs that every member mirrors, which have no progress. Its test gave them one.

**Fix.** It reads each job that has claimed a table.

**Cost.** One read of each such job for each piece. A check beside a large import takes longer, as the manual says.

**Test.** `TestACheckYieldsToALargeImportButNotForEver`, whose mirrored job now has no progress.
