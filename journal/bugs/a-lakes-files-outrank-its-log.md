# A lake's files outranked its log

**Found by** a tester (a model), part "connectors", as leads, and by the fixer (a model) in reading the code.

**Showed** as 0.1 for a float that was widened to a double, a Delta timestamp in the session's zone, a struct with no member for an added field, NULLs for a column that matched nothing, and a stale row after RESTORE or among files of one second whose commits had expired.

**Cause.** A plan had the columns' names and ids, but not their types. Files went by their last addition, and a tie by their names.

**Fix.** The plan has the types, and each file is projected onto them, members included. A missing column needs a reason. A file goes by the commit that first added it. An order that is unknown fails the import, but only once a key has come twice, since the files of one commit often share their second.

**Cost.** `on_duplicate` reads all commits that a Delta log still has.

**Test.** `TestALakesValuesHaveItsPresentTypes`, `TestALakesColumnThatMatchesNothingNeedsAReason`, `TestDeltaFilesKeepTheirOrderOrAreRefused`.
