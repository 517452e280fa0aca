# A restore refuses over 56 MiB of definitions

**Found by:** a developer (a model), as what is left of restore-of-many-tables-exceeds-one-catalog-write.

**Showed:** Such a database backs up, and restores only a table at a time.

**Cause:** One write gives all restored tables their names, and stores their definitions.

**Fix:** That write leaves the staged records alone, and adds a nameplate for each: a record with only the name. Transitions, views and the log of the past take the two for the table's next generation, and the next write of the table takes the nameplate in. Naming the tables in several writes would show a part of a restore, and a higher limit would only move the edge. Smaller restores go on as before, as all must until `upgrade finish`.

**Cost:** One more read of the catalog for such a table, until it next changes. The names alone still bound a restore, at about 200,000 tables.

**Test:** `TestADatabaseRestoresWhateverItsDefinitionsTake`, `TestATableWithANameplateIsLikeAnyOther`, `TestEveryViewHasATableUnderItsNameplate`.
