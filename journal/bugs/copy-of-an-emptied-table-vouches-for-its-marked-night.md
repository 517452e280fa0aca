# The copy of an emptied table vouches for its marked night

**Found by** a tester, a model.

**Showed** A staging table marked a night that it held, deleted it, and was copied. `skip_loaded` then left the night out of the target.

**Cause** [An earlier fix](copy-of-an-empty-table-forgets-its-marked-files.md) assumed that a marked file never had rows in its table.

**Fix** `mark_loaded` records whether it found the table empty, and only then are its files exempt.

**Cost** One more field in a job's record, from cluster version 6 on.

**Test** `TestACopyOfAnEmptiedTableDoesNotVouchForItsMarkedNight`.
