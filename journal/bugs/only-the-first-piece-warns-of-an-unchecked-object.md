# Only the first piece warned of an unchecked object

**Found by** a tester (a model), on real processes, who looked for the warning of [a store that serves only ranges](../a-testers-store-that-serves-only-ranges.md).

**Showed.** Damaged bytes loaded with no warning in two cases: a Parquet file with few row groups, whose store withheld its checksum, and a text whose store stopped telling its parts' sizes during the job.

**Cause.** Only the piece that begins at byte 0 reported an unchecked object. But in Parquet the piece with the first row group asks for the checksum, and any piece that learns no sizes voids the check.

**Fix.** Every piece reports it. The one whose share has the first byte counts the file.

**Cost.** None. The warning's count leaves out a file of which only later pieces went unchecked.

**Tests.** `TestALaterPieceWarnsOfAnObjectThatCannotBeChecked` and `TestAStoreThatStopsTellingPartsCausesAWarning`. Without the fix the latter fails only if the first piece has ended in time, as in 1 run of 3.
