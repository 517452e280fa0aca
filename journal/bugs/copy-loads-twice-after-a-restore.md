# copy-loads-twice-after-a-restore

- **Found by** a tester, which is a model, in its part "backup".
- **Showed:** After a restore, a copy that the table held loaded again, and in another cluster an unrelated table passed for copied.
- **Cause:** A copy's source was known by its id, which a restore changes and another cluster reuses.
- **Fix:** Each table gets a random identity, which backups and rewrites keep and TRUNCATE replaces.
- **Cost:** A field in tables, from cluster version 6. An older table keeps its id as its identity.
- **Test:** `TestARestoredTableRemembersWhatItHolds` in test/sources.
