# file-loads-twice-if-set-gives-its-key-the-default

- **Found by** a tester, which is a model, in its part "connectors".
- **Showed:** With `SET id = DEFAULT` and a default of `UUID()`, a file loaded twice.
- **Cause:** `Recipe.fills` passed over the default of a column that SET replaces.
- **Fix:** It looks at the default if SET asks for it.
- **Cost:** None.
- **Test:** `TestOnlyAnUnchangedPrimaryKeyIsTrustedWithALoadedFile` in test/sources.
