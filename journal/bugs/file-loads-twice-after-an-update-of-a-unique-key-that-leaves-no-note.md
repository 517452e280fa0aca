# file-loads-twice-after-an-update-of-a-unique-key-that-leaves-no-note

- **Found by** a tester, which is a model, in its part "fence".
- **Showed:** A file loaded again after an UPDATE of a unique column, if its index was dropped meanwhile or SET made the primary key.
- **Cause:** The UPDATE and the judge disagreed on which columns identify a row.
- **Fix:** [Only the primary key](../is-it-already-loaded.md#only-the-primary-key) is trusted with a loaded file.
- **Cost:** Where only another unique key protected a table, a second load needs `reload`.
- **Test:** `TestOnlyAnUnchangedPrimaryKeyIsTrustedWithALoadedFile` in test/sources.
