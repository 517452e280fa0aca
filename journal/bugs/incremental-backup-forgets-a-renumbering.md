# An incremental backup forgets a renumbering

**Found by** a tester, a model.

**Showed** The keys were updated between two backups, and the restored table loaded its file again. 0.6.0 had changed a unique value since the last load. An INSERT … SELECT hides the update likewise.

**Cause** A backup wrote its history anew only if the highest version among all kinds of note had changed.

**Fix** It compares the sum of each kind's highest.

**Cost** A table with several kinds of note has its history written in full once.

**Test** The case `incremental` of `TestARenumberedNightReplacesNoOtherAfterARestoreOrASwap`.
