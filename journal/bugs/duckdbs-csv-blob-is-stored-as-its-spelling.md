# A BLOB in DuckDB's CSV was stored as its spelling

**Found by** a tester (a model), part "clients".

**Showed** as 12 bytes for `\x01\xC3\xA9`.

**Cause.** Only PostgreSQL's spelling, with one `\x` at the start, raised a doubt.

**Fix.** Printable text whose backslashes all begin such a code has two readings, and is refused too. The error says how to export it.

**Cost.** Raw text of that form needs `binary_format = 'raw'`.

**Test.** `TestBinaryFormats`, and `TestARenamedExportAsksHowItsBytesAreSpelt` for the scan of whole columns, which the first attempt missed.
