# A dump of an old FIND_IN_SET restores with other values

**Found by** a tester (a model), who took definitions of 0.8.0 through each migration, copy and restore. Only the dump differed. **It is open.**

**Showed.** A generated column over `'returned '`, under a collation that pads, was 1 and came back as 0, which is MySQL's value. A unique index on such an expression stopped the restore with 1062. By the same cause, numbers made of PI() may print other digits.

**Cause.** [The old meaning](stored-expressions-change-their-meaning-at-the-upgrade.md) is a flag of the definition, which its text does not show.

**Why it is open.** Three ways were weighed, and none was built.

| Way | Why not |
|---|---|
| Print the flag in SHOW CREATE TABLE | It is new syntax, and the dumps that 0.8.0 has written lack it. |
| Print the old meaning in plain SQL | That needs each element of the list trimmed, and the list need not be a constant. |
| Compare with the values in the dump | An index's hidden column has none there, and some programs leave out all generated ones. |

**Test.** `TestAStoredExpressionKeepsItsMeaningThroughADump` is expected to fail.
