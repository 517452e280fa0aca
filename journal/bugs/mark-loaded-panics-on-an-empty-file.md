# mark_loaded panicked on an empty file

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** The import failed with a division by zero if its pattern matched a file of no bytes.

**Cause.** A file that is read whole is cut into pieces of its own size.

**Fix.** `format.Cut` takes a size of 0, for all its callers. It costs nothing.

**Test.** `TestMarkLoadedTakesAnEmptyFileAmongOthers`.
