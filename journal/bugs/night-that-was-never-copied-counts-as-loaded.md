# A night that was never copied counts as loaded

**Found by** a developer, a model, by reading the code.

**Showed** A staging table loaded a night and deleted it. After the next night's copy, `skip_loaded` into the target left the first out.

**Cause** A copy took over all of its source's files, whether or not their rows were there.

**Fix** A file is marked absent if the source has been emptied since its load, or has no row in that load's range of keys. It is then in doubt, until the copy takes its source's name. A night of which only a part is known to be gone counts as loaded, as in the source.

**Cost** A copy looks for one row of each of its source's loads.

**Test** `TestANightThatWasNeverCopiedDoesNotPassForLoaded`.

**Open** if other rows lie among the night's keys and the source was never empty: `TestANightThatLeftFromAmongAnothersKeysDoesNotPassForLoaded`. No row says which file it came from, and to doubt every file after any DELETE would stop each staging table that drops bad rows.
