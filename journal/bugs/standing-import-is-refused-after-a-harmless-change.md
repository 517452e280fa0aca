# standing-import-is-refused-after-a-harmless-change

- **Found by** a tester, which is a model, in three ways.
- **Showed:** a nightly upsert was refused for good after ADD COLUMN … AFTER. `skip_loaded` refused its old files "under another WHERE" after `ignore_unknown_columns` was added or the client's collation or zone changed. Beside a rewrite it could get 1146.
- **Cause:** the Reading hashed the order of all columns, although a header decides by name, and the Filter hashed the whole dialect and session. `Recognize` passed on that its table had been replaced.
- **Fix:** both hash only what the key or the WHERE can depend on. A mark with the former Reading gets the new one when a job meets it, and the former Filters still count.
- **Cost:** none.
- **Test:** `TestAStandingUpsertOutlastsNewColumns`, `TestAStandingWhereOutlastsWhatItDoesNotDependOn`. The 1146 has no test of its own.
