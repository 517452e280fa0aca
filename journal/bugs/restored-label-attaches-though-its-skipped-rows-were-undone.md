# A restored label attached, though the rows that it had skipped were undone

**Found by** a tester (a model), part "operator".

**Showed** as a success that left one of a file's three rows. The original table refused the label.

**Cause.** That refusal goes by the records of undos, which no backup has.

**Fix.** A backup leaves out the job of a label that would be refused at its snapshot. The history still has the label, and refuses it.

**Cost.** One read for a table whose labelled jobs have skipped something.

**Test.** `TestARestoredLabelAttachesOnlyIfItsOriginalDoes`.
