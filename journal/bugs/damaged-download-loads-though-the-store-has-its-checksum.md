# A damaged download loaded, though the store had its checksum

**Found by** a tester (a model), part "caveats".

**Showed** as 108 for 100 from a Parquet file with a CRC32, and from a CSV file with a SHA-256.

**Cause.** Only pieces of text added up shares, and only of a CRC.

**Fix.** Each range of Parquet is summed as it is used, and what lies between is fetched too. A second download of the file would have said nothing of the first one's bytes. A file with a SHA sum is not cut. A lake's checkpoints and lists of deletes are checked alike.

**Cost.** Columns that an import leaves out are downloaded. One node reads a file with a SHA sum, and downloads it up to three times if it is Parquet.

**Test.** `TestDamageFailsTheImportWhateverTheFormatAndTheChecksum`.
