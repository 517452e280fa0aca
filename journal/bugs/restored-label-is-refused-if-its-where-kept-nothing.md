# A restored label was refused if its WHERE had kept nothing

**Found by** a tester (a model), part "operator".

**Showed** as an error that the table had not had an unchanged file.

**Cause.** Backups and copies leave out such a file, so that it may load under another WHERE. The new check of a label's files missed it.

**Fix.** They keep it under a digest of its own, for which only that check asks.

**Cost.** Such files take room in backups.

**Test.** `TestARestoredLabelAttachesOnlyIfItsOriginalDoes`.
