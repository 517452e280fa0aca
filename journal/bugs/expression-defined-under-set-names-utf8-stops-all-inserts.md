# An expression that was defined under SET NAMES utf8 stopped all inserts

**Found by:** a tester (a model) who reviewed the fix of unique-index-on-a-cast-ignores-the-sessions-collation.

**Showed:** Each got 1366, and an index on a JSON member got 1235. No release has this.

**Cause:** The stored COLLATE clause named a collation of another character set than its operand's.

**Fix:** It names the nearest one of utf8mb4. A plain index leaves out a collation that keys lack.

**Cost:** A unique index under such a collation gets 1235.

**Test:** `TestEveryConnectionDefinesExpressionsThatWork`.
