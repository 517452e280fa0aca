# slowed_by blamed the table for a slow store

**Found by** a tester (a model), part history, with the script of this name.

**Showed.** A cluster's only job said "it waited 4 s for its table".

**Cause.** An import stayed in phase `claim` while it first read its files, to tell whether they had been loaded before.

**Fix.** It enters `encode` as soon as it has the table.

**Cost.** None.

**Test.** `TestAJobThatHasItsTableIsNotSaidToWaitForIt` in test/fence.
