# SET and WHERE dropped the Z of a time

**Found by** a tester (a model), part "connectors".

**Showed** as the wrong day from `DATE(@seen)` in a session outside UTC.

**Cause.** SQL's reader of times drops a final Z, as MySQL does, but gave no warning.

**Fix.** A file's time goes through the import's parser, which converts it. For any other text, see [its own file](write-with-a-time-in-z-deletes-and-stores-wrong-rows.md).

**Cost.** None.

**Test.** `TestExpressionsReadAFieldByTheImportsOptions`.
