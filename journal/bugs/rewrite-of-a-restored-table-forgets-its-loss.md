# A rewrite of a restored table forgot its loss

**Found by** a tester (a model), part "operator".

**Showed** as a RESTORE that chose, unasked, a backup which lacked rows.

**Cause.** The mark goes by the table's id, and a rewrite passed on only the losses of this cluster.

**Fix.** It passes on both.

**Cost.** None.

**Test.** `TestARestoredTableKeepsTheLossOfItsBackup`.
