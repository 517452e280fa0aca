# A night that was never copied counts as loaded

**Found by** a developer, a model, by reading the code.

**Showed** A staging table loaded a night and deleted it. After the next night's copy, `skip_loaded` into the target left the first out.

**Cause** A copy took over all of its source's files, whether or not their rows were there.

**Fix** A file is marked absent if the source has been emptied since its load, or has neither the first nor the last key of that load. It is then in doubt, until the copy takes its source's name.
At first any row between those keys counted, though it could be another night's.

**Cost** A copy looks for one row of each of its source's loads. If a staging table drops both the first and the last row of a load as bad, `skip_loaded` in the target needs `mark_loaded` for those files.

**Test** `TestANightThatWasNeverCopiedDoesNotPassForLoaded`, `TestANightThatLeftFromAmongAnothersKeysDoesNotPassForLoaded` and `TestANightThatItsStagingTableHasCleanedStaysLoaded`.

**Open** if the source was never empty and the night's own keys are unknown: one job loaded it with others, it was marked or had rows skipped, or keys have moved or been used again. See `TestANightWhoseKeysAreUnknownDoesNotPassForLoaded`. No row says which file it came from, and to doubt every file after any DELETE would stop each staging table that drops bad rows.
