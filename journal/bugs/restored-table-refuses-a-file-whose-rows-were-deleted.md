# A restored table refuses a file whose rows were deleted

**Found by** a tester, a model, in the part backup.

**Showed** The original table took the file again, and its restored copy asked for `reload`.

**Cause** A backup lacked each load's range of keys, which is the proof that no row is left.

**Fix** Its entries name those ranges, and a restore stores them. Earlier backups have none, nor do files that came by a copy.

**Cost** About ten bytes for each entry and restored mark.

**Test** `TestARestoredTableTakesAFileWhoseRowsWereDeleted`.

**Open** for a table with no key: `TestARestoredTableWithNoKeyTakesAFileWhoseRowsWereDeleted`. The first fix kept its ranges too, but a restore numbers its rows anew. A tester's comparison of restored tables with their originals then loaded a file twice.
