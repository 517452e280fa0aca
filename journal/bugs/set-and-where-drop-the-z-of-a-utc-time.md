# SET and WHERE dropped the Z of a time

**Found by** a tester (a model), part "connectors".

**Showed** as the wrong day from `DATE(@seen)` in a session outside UTC.

**Cause.** SQL's reader of times drops a final Z, as MySQL does, but gave no warning.

**Fix.** A file's time goes through the import's parser, which converts it. Any other gets MySQL's warning outside UTC, so a write fails with 1292. Its value stays, since indexes on expressions hold it.

**Cost.** Such a write must spell the Z as +00:00.

**Test.** `TestExpressionsReadAFieldByTheImportsOptions`, `TestAWriteDoesNotDropTheZOfATime`.
