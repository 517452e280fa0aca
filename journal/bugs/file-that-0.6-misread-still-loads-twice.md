# A file that 0.6 had misread still loaded twice

**Found by** a tester (a model), who tried [the fix](file-that-the-last-release-misread-loads-twice.md).

**Showed** for a key that SET makes of a binary column, and for an Avro decimal that is marked on its field.

**Cause.** Only the key's own columns were looked at, and Avro not at all.

**Fix.** The columns behind the key count too, and so does a DECIMAL or float key from a typed file. Such an Avro field in an integer or text key needs [a look at the file](avro-decimal-in-an-integer-or-text-key-loads-twice.md).

**Cost.** Such a file needs `reload` once.

**Test.** `TestKeysThatTheLastReleaseMayHaveMisreadAreNotTakenForTheSame`.
