# new-parquet-file-is-skipped

- **Found by** a tester, which is a model, in a fix that had not been released.
- **Showed:** `skip_loaded` left out a new `today.parquet` that differed only in a column which the table does not take.
- **Cause:** a digest of its rows counted as its content, but had only the columns that were read.
- **Fix:** a file gets that digest only if all of its columns were read.
- **Cost:** any other Parquet file that is compressed again is an edition, as in 0.8.0, and is refused instead of skipped.
- **Test:** `TestAParquetFileThatDiffersInAnUnreadColumnIsNotSkipped`.
