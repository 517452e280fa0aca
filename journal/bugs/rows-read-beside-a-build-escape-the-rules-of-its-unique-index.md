# rows-read-beside-a-build-escape-the-rules-of-its-unique-index

- **Found by** a tester, which is a model, in its part "fence".
- **Showed:** A file that was read beside the build of a unique index on a `UUID()` default loaded twice.
- **Cause:** The judge took it for granted that the file had filled the column of each unique key, which is not required while the index is unfinished.
- **Fix:** [Only the primary key](../is-it-already-loaded.md#only-the-primary-key) is trusted with a loaded file.
- **Cost:** Where only another unique key protected a table, a second load needs `reload`.
- **Test:** `TestOnlyAnUnchangedPrimaryKeyIsTrustedWithALoadedFile` in test/sources shows the rule, but not this race.
