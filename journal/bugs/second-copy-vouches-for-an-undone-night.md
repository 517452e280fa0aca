# A second copy vouches for a night whose first was undone

**Found by** a tester, a model.

**Showed** A staging table's night was copied and deleted. After an UPDATE of a key there, or an INSERT … SELECT, a second copy ran and the first was undone. `skip_loaded` then left the night out. The case of the UPDATE came with [an earlier fix](restored-table-forgets-a-renumbering-under-on-duplicate.md).

**Cause** The second copy's mark differed from the first's, so it stood alone and outlived the undo.

**Fix** A copy's mark is in doubt once an earlier copy of the same load has been undone, as it already was if the two were equal.

**Cost** `skip_loaded` refuses that night even if the second copy did bring it again, until `mark_loaded` says so.

**Test** `TestASecondCopyDoesNotVouchForANightWhoseFirstWasUndone`.
