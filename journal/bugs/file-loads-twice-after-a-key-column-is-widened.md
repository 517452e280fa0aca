# file-loads-twice-after-a-key-column-is-widened

- **Found by** a tester, which is a model, in its part "fence".
- **Showed:** After DATETIME became DATETIME(3), FLOAT DOUBLE or CHAR VARCHAR, the same file gave other keys and loaded again.
- **Cause:** The Reading covered the names of the key's columns, and not their types.
- **Fix:** It covers their whole definitions, less what is known to change no value.
- **Cost:** A load by 0.6.0 no longer proves equal keys, unless the key has only integers and dates. The table's rows decide instead.
- **Test:** `TestOnlyAnUnchangedPrimaryKeyIsTrustedWithALoadedFile` in test/sources.
