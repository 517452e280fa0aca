# One repaired row stops the copy of a new night

**Found by** a tester, a model, in the part review.

**Showed** Also refused: an import under `on_duplicate` after a LOAD DATA of its file, and a copy's label once its source had another key.

**Cause** Three fixes doubted too much: any AS OF, any file of a LOAD DATA, and a range of the old key.

**Fix** An AS OF that sees a load after the emptying leaves that alone. The range counts only while no key has changed.

**Cost** An INSERT from its table's past reads the history.

**Test** `TestARepairOfANewNightDoesNotStopItsCopy` and `TestALabelAttachesAfterItsSourceGotAnotherKey`.

**Open** for the import after a LOAD DATA, which needs `reload`: `TestAnImportRefillsWhatALoadDataJobStoredUnderItsOwnKeys`. To mark the client's bytes only under a generated key was tried, and let `skip_loaded` undo later writes.
