# SET and WHERE dropped the Z of a time

**Found by** a tester (a model), part "connectors".

**Showed** as the wrong day from `DATE(@seen)` in a session outside UTC.

**Cause.** SQL's reader of times drops a final Z, as MySQL does, but gave no warning.

**Fix.** A file's time goes through the import's parser, which converts it. In any other text the Z is still dropped, since indexes on expressions hold that value. MySQL's warning was tried, and undone: a CHECK with such a constant then stopped every write from outside UTC.

**Cost.** None.

**Test.** `TestExpressionsReadAFieldByTheImportsOptions`. `TestAWriteDoesNotDropTheZOfATime` shows the part that is open.
