# Reading Parquet pages

A node may have 200 MiB, and a damaged file must fail its import, not the node. The plan was to use parquet-go's page
reader as it is. Its source (v0.32.1) ruled that out:

- It allocates what the footer's list lengths and the page headers ask for, up to 2³¹ elements, before checking that the
  data is there. Go can't recover from running out of memory.
- Its LZ4 decoder takes every error to mean that the buffer is too small, and doubles it without end.
- It decompresses every row group with the first one's codec.

Checking headers in front of that reader would cover only the first of these, and its lower-level page decoders take
header types that can't be built outside the package. Arrow's Go reader was not tried.

So 45dba52 keeps the library's metadata types, Thrift decoder and value encodings, and walks the pages itself. Sizes are
checked against a lease on the node's memory, and each codec writes into a buffer of exactly the stated size. A page is
turned into text in one go, and a dictionary only once. A row of 11 columns takes 400 ns, against 77 ns as CSV. Going
through text costs that, and buys one conversion path for all formats.

## How it was checked

Thirty files were read, and compared value by value with DuckDB's reading: thirteen existing test files, and the rest
written by pyarrow and DuckDB with every supported codec, both page versions, the delta and byte-stream-split encodings,
and nested lists, maps and structs.

One differed, with no error. A file from DuckDB with `parquet_version v2` had wrong INT32 values where neighbours were
far apart: the library's 32-bit delta decoder misreads them. Decoding as 64 bits and truncating gives DuckDB's values
(ccffea7), and `testdata/duckdb-delta.parquet` keeps the case.

`TestParquetSurvivesAnyDamagedByte` damages each byte of two files in turn and bounds what reading allocates;
`FuzzParquet` does the same at random.

## Two gaps found later

A DELTA_BYTE_ARRAY page has a second count, of its suffixes, for which the library would allocate up to 8 GiB. It lies behind
the prefixes' blocks, and the library does not say where those end, so `skipDeltas` walks their headers.

Each page was bounded, but a row needs a page of every column, and their sum was not. Refusing by the lease's estimate would
have turned away ordinary files on a small node: it allows 4 MiB a column, and 14 MiB in all. So the columns now share one
buffer for packed bytes, and what their decoded pages really hold is added up and bounded.
