# Widening the source of a generated column broke restores

**Found by:** a tester (a model), part "backup".

**Showed:** After SMALLINT became INT, an expression gave other values. CHECK TABLE said Corrupt, and no backup restored.

**Cause:** A wider number was taken to compute alike, though an expression's type follows from its operands' widths.

**Fix:** Such a change rewrites the table, and a restore keeps the generated values that the backup has. The first fix made the change fail with 1235 under an index on an expression. Such an index is now rewritten too, and is dropped and added if its expression gets another type.

**Cost:** Widening a number that a generated column or an index's expression reads is no longer instant.

**Test:** `TestAWiderSourceHasItsGeneratedColumnsWorkedOutAgain`, `TestAnIndexOnAnExpressionFollowsItsSourcesType` and `TestTheChainsThatAnEarlierReleaseCouldNotReadRestore`.
