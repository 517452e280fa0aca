# A grown file loaded twice under another SET or after a migration

**Found by** a model, which left it as a test that was expected to fail.

**Showed.** A file grew and got another name. It stored its old rows again if the statement had gained a SET, or if it was Parquet and the table had gained or lost a column.

**Cause.** SET was part of each digest of a file's first rows, and so were the columns that the table takes of Parquet and Avro.

**Fix.** A file also gets digests that leave those out, and its marks there list their values. Only a column with another value in both excuses a match (bf196380). For Parquet and Avro the digests are of the first two columns whose first four values differ.
Reading the skipped columns instead would take a request for each.

**Cost.** One more mark for a file with SET or folders' values, and two for such a file of a table with generated keys. A feed of snapshots that begin alike needs `reload` once when it gets its first SET. My first rule asked again at each later change of SET.

**Test.** `TestAGrownFileIsKnownUnderAnotherNameAndAnotherSet`, `TestAGrownParquetFileIsKnownAfterAMigration`, and against needless refusals `TestSnapshotsThatBeginAlikeOutlastAChangeOfTheirSet`.
