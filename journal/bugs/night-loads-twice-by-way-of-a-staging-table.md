# night-loads-twice-by-way-of-a-staging-table

- **Found by** a tester, which is a model, in its part "flaky".
- **Showed:** A night that was repeated through a staging table was stored twice.
- **Cause:** A copy looked at its source's files only if it expected that no key would notice. A load that generated its ids also passed for one that would get the same ids again, and an earlier copy of a table spoke for files that were loaded there anew.
- **Fix:** Every copy compares the files of both tables, by name and by bytes, and one judge decides. A load records whether it generated keys.
- **Cost:** Every copy reads its source's history twice. An import of several small files reads the smallest once more, since files without rows are alike every night.
- **Test:** `TestANightDoesNotComeTwiceThroughAStagingTable` and `TestNoMixOfOperationsDoublesOrOmitsANight` in test/sources.
