# One repaired row stops the copy of a new night

**Found by** a tester, a model, in the part review.

**Showed** Also refused: an import under `on_duplicate` after a LOAD DATA of its file, and a copy's label once its source had another key.

**Cause** Three fixes doubted too much: any AS OF, any file of a LOAD DATA, and a range of the old key.

**Fix** An AS OF that sees a load after the emptying leaves that alone. The client's bytes are marked only where the key may be generated. The range counts only while no key has changed.

**Cost** An INSERT from its table's past reads the history.

**Test** `TestARepairOfANewNightDoesNotStopItsCopy`, `TestAnImportRefillsWhatALoadDataJobStoredUnderItsOwnKeys` and `TestALabelAttachesAfterItsSourceGotAnotherKey`.
