# file-loads-twice-after-a-correction-of-its-unique-values

- **Found by** a tester, which is a model, in its part "caveats".
- **Showed:** After REPLACE or `on_duplicate` had mended unique tracking numbers, their file loaded again.
- **Cause:** The judge trusted any unique key unless a note said that its values had changed, and these writers left none.
- **Fix:** [Only the primary key](../is-it-already-loaded.md#only-the-primary-key) is trusted with a loaded file.
- **Cost:** Where only another unique key protected a table, a second load needs `reload`.
- **Test:** `TestOnlyAnUnchangedPrimaryKeyIsTrustedWithALoadedFile` in test/sources.
