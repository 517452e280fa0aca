# An UNDO and an import both published one unique value

**Found by:** a tester (a model).

**Showed:** An import had checked its keys and waited to be published. The UNDO of a DELETE brought back a row with one of its tracking numbers. Both succeeded, and CHECK TABLE said Corrupt.

**Cause:** A load whose plan had no input looked for no rivals, since that was taken to mean a DELETE. An undo has no input either, but adds rows.

**Fix:** Every shared load looks for rivals, and the shard decides from its files which keys count. See [the shard's own check](../a-missed-wait-is-harmless.md).

**Cost:** None measured.

**Test:** `TestAnUndoAndAnImportNeverBothTakeAUniqueValue`, `TestLoadsThatMeetAtAnyStepKeepEveryIndexRight`.
