# An import judged rows unlike INSERT

**Found by** a tester (a model), part "jobs".

**Showed.** Defaults and replace_where were an hour off in the other half of the year. A review found that CHECKs also lacked the connection's collation, and passed a division by zero.

**Cause.** The import's session had today's offset for a zone, and threw warnings away.

**Fix.** See [one evaluator](../one-evaluator.md). The input meets the very matcher that picks the stored rows.

**Cost.** Such rows are bad rows.

**Test.** `TestAnImportAndACopyStoreWhatInsertWould`, `TestReplaceWhereJudgesItsInputInTheZoneOfEachRow`.
