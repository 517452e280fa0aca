# An Avro file that 0.6 had misread loaded twice under an integer or text key

**Found by** a developer (a model), as what was left of [the earlier fix](file-that-0.6-misread-still-loads-twice.md).

**Showed** as the keys `12` and `125.94` from one row, whose decimal is marked on its field.

**Cause.** The statement and the table cannot tell such a file from any other Avro file.

**Fix.** The headers of the Avro files that come again are read. If one has such a field, equal statements no longer prove equal keys.

**Cost.** A request for each Avro file that comes again. One with such a field needs `reload` to add rows beside some of its own, whichever release loaded those.

**Test.** `TestKeysAreNoProofForAnAvroFileThatTheLastReleaseMisread`.
