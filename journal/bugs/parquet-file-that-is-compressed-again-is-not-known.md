# parquet-file-that-is-compressed-again-is-not-known

- **Found by** a tester, which is a model.
- **Showed:** under another codec, a Parquet file stopped `skip_loaded`, or under another name loaded twice.
- **Cause:** its content was its stored bytes.
- **Fix:** where the table generates its keys all rows are hashed anyway, so their sum stands for the content too. Elsewhere the file is still refused as an edition.
- **Cost:** one more key for such a file, and `skip_loaded` reads a changed one twice.
- **Test:** `TestAParquetFileThatIsCompressedAgainIsTheLoadedFile`.
