# file-loads-twice-under-another-etag-once-its-unique-index-is-dropped

- **Found by** a tester, which is a model, in its part "fence".
- **Showed:** An object loaded again under another ETag, after a unique index had been dropped.
- **Cause:** A file's first bytes were recorded only if no key would notice its rows at that time.
- **Fix:** They are always recorded.
- **Cost:** Every import reads up to 64 KiB of each file once more, and stores one more key for it.
- **Test:** `TestAFileIsKnownByItsFirstBytesWhateverKeysItsTableHad` in test/sources.
