# A copy loads twice after its source is renumbered

**Found by** a tester, a model, in the part review.

**Showed** After an UPDATE of its source's keys, a second copy stored each row under both. A repeated file under `on_duplicate = 'replace'` did the like in a table that can generate its key.

**Cause** Only the target's notes counted. And one note stood for both an UPDATE and an INSERT … SELECT, so a replacing file ignored it.

**Fix** An UPDATE of keys leaves its note in any table, and a copy asks its source. INSERT … SELECT has a note of its own.

**Cost** A source that was ever renumbered, or whose key is not the target's, needs `reload` for a second copy once it has changed. An UPDATE of a table with no key reads one more key.

**Test** `TestASecondCopyOfARenumberedTableIsRefused` and `TestAFileDoesNotReplaceRenumberedRowsUnderAGeneratedKey`.
