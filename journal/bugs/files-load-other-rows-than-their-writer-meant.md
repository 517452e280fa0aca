# Files load other rows than their writer meant

A tester, which is a model, found these in 0.5.0. Decimal marks, date orders, an extra field and a cut last value are in
[comparing conventions](../comparing-conventions.md).

| Showed | Cause | Now |
|---|---|---|
| A headerless import that waited behind ADD COLUMN stored the default for NULL | The new column's empty field passed for a spare delimiter | It asks for `trailing_delimiter` |
| A page with its own `id` loaded as one row | Any object with a plain value for a column was a row | It is a page if a dropped member's rows name more columns. A member's value is read for that only when it is the longest so far in its piece, so ordinary files are not parsed twice. |
| MySQL Shell's base64 was stored as the bytes | Its dialect is MySQL's in all else | Its file names, or padded base64 in all of the first rows, ask for `binary_format` |
| `hub=NULL` was stored as text | Only Hive's spelling was known | Flink's is NULL too. Words that may also be text ask for `null_folder`. |
| pandas periods loaded as counts | Arrow's extension types were not read | They are refused by name |
| A Parquet string lost digits in a JSON column | Only the JSON annotation brought the check | Any string does |
| A UUID did not fit BINARY(16) | It was always spelt out | A binary column too short for the text gets the bytes |
| `,` was dropped between rows | Spreadsheets leave such lines | It asks for `empty_rows`, if the table would take it |
| A second header with mostly new names loaded as a row | It needed half of its names to be known | One name or a byte order mark is enough in a line of plain words. Refusing every value that spells another column's name would have stopped `1,email,a@x`. |
| The first child of a cut JSON document loaded as a row | Its parent passed for a torn row | A line that breaks off in a list is not skipped if the next could continue it |
| An imported row over a fortieth of `--memory` did not restore from its dump | Imports took longer rows than statements | Imports refuse them too. Restoring them [costs more memory than the node has](dump-does-not-restore-on-the-cluster-that-made-it.md). |

**Tests whose expectation changed.** Two took `id,x,c` and `code,via,x` for rows, which is the second header's bug; they now use `x!`.
Two took a line that ends in `[` for a torn row; their lines now break off elsewhere, and the old file is among the refusals.
Those that imported rows of 12 to 15 MiB on 256 MiB nodes now import the longest that their nodes take, or import on larger nodes and restart smaller.
