# Warnings took any memory

**Found by** a tester (a model), part "clients". Script: `warnings-take-any-memory`.

**Showed.** A scan kept a warning for every row.

**Cause.** The engine's session appends without limit.

**Fix.** The first 1,024 are kept, and the rest counted. A plain cap would have hidden a bad value from strict mode, so the first such warning past it is kept too.

**Test.** `TestOnlyTheFirstWarningsAreKept`, `TestStrictModeSeesABadValueAfterManyNotes`.
