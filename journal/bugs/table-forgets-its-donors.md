# A rebuilt table forgot its source

**Found by** two testers, which were models, on real processes.

**Showed.** Its old files loaded twice if over 16 tables stood behind its queries, if it was restored before it took the name, or if its source had been undropped, restored twice, or renamed after the query.

**Cause.** A donor that was dropped left no trace, and a donor had only the names that RENAME had recorded by the time of the query.

**Fix.** A table keeps the names of the donors that it loses, and doubts its files if it takes one. UNDROP and restores record the name that a table had, and a donor is also known by its identity (aeb11305).
My first version kept a staging table's name too, and refused each night that looks a row up in its target. A name that several donors have had is left out.

**Cost.** Such an heir needs `mark_loaded` before any file. The names are bounded at 128, of which the middle ones go first.

**Test.** `TestARebuildKeepsItsDoubtWhateverBecomesOfItsSources`, `TestADonorThatIsCrowdedOutLeavesItsName`, two more rebuilds in `TestATableThatAQueryRebuiltRefusesItsOldFilesAndNoOthers`, and against needless refusals `TestAStagingTableMayLookRowsUpInARestoredTarget`.
