# A renumbered night loaded twice in another order

**Found by** a model, which left it as a test that was expected to fail.

**Showed.** A night was given new keys, exported again in another order under its name, and imported without `skip_loaded`. Its rows were stored twice.

**Cause.** A table with a key samples only the ends of its files, and leaves the rest to the key, which no longer had those values.

**Fix.** A text with a loaded one's name and size is compared with it by first keys (cf1ded03). A compressed file has no such size, and is [known by its least rows](keyed-table-knows-a-file-only-by-its-first-rows.md).

**Cost.** A batch with such a name and size is staged alone, and not by a tick.

**Test.** `TestARenumberedNightIsKnownInAnotherOrder`.
