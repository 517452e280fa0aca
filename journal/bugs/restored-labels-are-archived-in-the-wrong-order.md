# Restored labels are archived in the wrong order

**Found by** a tester (a model), by reading.

**Showed** in a unit test: of three restored labels, the newest stopped attaching first.

**Cause.** A restore writes labels in the order of their names, and the sweep went by the order of the writes.

**Fix.** It goes by when their jobs ended, which old backups have too.

**Cost.** None.

**Test.** `TestRestoredLabelsAreArchivedInTheOrderOfTheirJobs`.
