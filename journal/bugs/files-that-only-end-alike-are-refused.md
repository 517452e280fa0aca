# files-that-only-end-alike-are-refused

- **Found by** a tester, which is a model, in a fix that had not been released.
- **Showed:** a new file was refused as an edition for four last lines that were bad, that WHERE dropped, or that were stored with `SOURCE_FILE()`.
- **Cause:** the digest of its ending is made of rows as they are read.
- **Fix:** such statements give a file no such digest.
- **Cost:** there a renamed file whose first rows were mended is found only by its least rows.
- **Test:** `TestFilesThatOnlyEndAlikeAreNoEditions`.
