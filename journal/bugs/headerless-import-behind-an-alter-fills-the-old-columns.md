# A headerless import behind an ALTER filled the old columns

**Found by** a tester (a model), part "clients".

**Showed.** An import with `header = false` arrived behind a waiting ALTER that moved a column. It ran after it, but read its fields in the old order.

**Cause.** A re-plan kept the columns of the first plan. That is right if the ALTER came later, and a job cannot tell which came first.

**Fix.** With neither a header nor a column list, a re-plan fails unless the old columns still come first, in their order. It costs nothing else.

**Left.** Behind an ADD COLUMN at the end, a file in the new shape fails by its width, unless that last field is empty in every row. It is then
taken for a spare delimiter, and the column gets its default.

**Test.** `TestReplanOfAFileWithNoHeaderNeedsTheSameOrder`.
