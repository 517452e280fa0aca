# file-loads-twice-after-a-migration-that-its-reading-misses

- **Found by** a tester, which is a model, that tried to break the new rule for loaded files.
- **Showed:** A file loaded twice after a change to a column that SET makes the key of, a longer VARCHAR or swapped names. `skip_loaded` skipped one after a change to a column of its WHERE.
- **Cause:** The Reading had only the forms of the key's own columns, without lengths or order, and the Filter had none.
- **Fix:** Both cover the definitions of all the columns behind them.
- **Cost:** After such a migration, `skip_loaded` needs `mark_loaded` once.
- **Test:** `TestOnlyAnUnchangedPrimaryKeyIsTrustedWithALoadedFile` and `TestAWhereIsAnotherOnceItsColumnsHaveChanged` in test/sources.
