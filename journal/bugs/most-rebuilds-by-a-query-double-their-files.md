# Most rebuilds by a query doubled their files

**Found by** testers (models), who tried to break the fixes.

**Showed.** `skip_loaded` stored every file again after CREATE TABLE … AS SELECT, after a TRUNCATE or DROP during a rebuild, after a refill, and after three other orders of RENAME. A table with a key got its expired nights back.

**Cause.** A rebuild was guessed from RENAMEs alone.

**Fix.** [A query's target inherits its source's files](../what-a-query-hands-on.md) (04933c38).

**Cost.** The first import after a rebuild takes about a second for each 20,000 old files. A table with a key now needs `mark_loaded` before a standing `skip_loaded` too.

**Test.** `TestATableThatAQueryRebuiltRefusesItsOldFilesAndNoOthers`, `TestARebuildThatRunsAsAJobHandsOnItsFiles`, `TestABackupOfARebuiltTableKeepsItsOldFiles`, `TestARebuiltTableWhoseSourceIsGoneAsksForAllItsFiles`, and against needless refusals `TestARebuiltTableKeepsItsCorrections`.
