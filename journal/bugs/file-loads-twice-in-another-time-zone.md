# file-loads-twice-in-another-time-zone

- **Found by** a tester, which is a model, in its part "drivers".
- **Showed:** a file went twice into a table keyed by its own columns, when the second run had another `time_zone` or `date_format`, or the stored keys had been updated. 60131d5 does the same.
- **Cause:** where a key has no NULL and no generated id, the record of files is not asked: the key is trusted to notice.
- **Fix:** none; it is open. Three were weighed, and none was built. To refuse every loaded file that adds rows would also refuse the usual mend, a DELETE of the night and the same file again, which each release has taken. To refuse it only under other options would refuse that mend for the very mistake that calls for it. To keep one key of each file, and look whether it is still stored, would tell the two apart, but changes the tasks' results and the stored record. Even that misses updated keys, which leave the same table as a DELETE and an INSERT.
- **Cost:** a label or `skip_loaded` guards such a table.
- **Test:** `TestAFileWhoseRowsHaveOtherKeysIsNotLoadedTwice`, as an expected failure.

Closed in 0.6.0: see [whether an input is already in a table](../is-it-already-loaded.md).
