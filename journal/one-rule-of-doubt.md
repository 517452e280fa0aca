# One rule of doubt

## The problem

Testers loaded the default exports of BigQuery, Snowflake, SQL Server, Oracle and Db2 into 0.7.0. Several succeeded with other values than their writer meant:
`\\N` and `NULL` as text, base64 as its letters, a ruler of dashes as a row, `17-DEC-65` in 2065, a left-out NULL as a default. Each format had its own idea of
when to ask. JSON asked about base64 and CSV did not, and a folder named `hub=NULL` was asked about while the same word in a field was not.

The rule is now in `format/doubt.go`: refuse what the table would take in two readings, if the input shows a sign of a writer that means the less usual one.
With no sign we cannot ask, or [every sparse JSON file would stop](what-a-file-cannot-tell.md). The commits are 41d94378 and ddd22884.

## Finding markers in every row

| Option | Result |
|---|---|
| Look at the file's first 256 KiB | Not built. A column's first NULL may come after a million rows, and would load as text. |
| Search each window for each marker | Not built. It is another pass over all bytes for each of four markers. |
| Send each field that begins with `N` to the slow splitter, as for the `null` option | Not built. A column of countries with `NO` would take every row off the fast path. It is used only under a quoted header, where unquoted text is rare. |
| Test two first bytes and the length in `cutMarked` | **Chosen.** The assembly has those bytes already. It is nine more vector instructions for eight fields. |

`BenchmarkRead`, in ns a row, 100 alternating runs of each on a machine with a load near 60:

| | Before: least, median, most | After |
|---|---|---|
| Plain CSV | 33.9, 51.4, 71.7 | 37.7, 53.5, 84.7 |
| Quoted CSV | 55.9, 87.5, 107.2 | 52.6, 91.3, 145.6 |
| JSON Lines | 129, 231, 283 | 133, 235, 373 |

So it is not free: about 2 ns a row by the medians, which is within this machine's noise. A first comparison showed three times the cost, and I took it for the markers'.
A profile showed the sampling of rows for tables with no key, which had been merged meanwhile and which the tests' target turns on.

The word `NULL` is also a surname. It stays text where the column takes no NULL, where the file has `\N`, and where SET spells it. `None` and `NA` are common values,
and no database writes them, so they are doubted only from a writer that quotes its text.

## Encoded bytes

One value proves little: four random bytes are base64 once in 256 times, so a large dump of raw bytes would always be refused. The top of the file misses a sparse column.
So a column is suspected of each encoding until one value could not have come from it, and is refused if all fit and one would be odd otherwise.
A column of raw bytes is cleared by its first values, and costs nothing after them.

"All" first meant one batch of a piece. A sparse column of words was then refused if `iPad` stood alone in a piece's first batch, so the verdict changed with the cuts.
Judging all of a file's values would let one torn value among millions clear base64. So it is the file's first 100: each piece reports its own, and the plan joins them in order.
A first piece that holds all 100 refuses at once. Otherwise the refusal comes after the last task, which is the price.

## Signs that were too weak

A first object with one integer in quotes passed for BigQuery's, although `"007"` is not its spelling and it quotes every integer. A column must now have only such values in the first 100 objects,
and a `null` among them shows a writer that leaves none out. Likewise a `\N` in a file's top shows that `\\N` and the file's name are not Snowflake's.

## Objects with no line breaks

A piece finds its first row by a line break, so a file whose first object has another right after it is read by one worker. Each object counts as a line,
because a row's place must be its own: it decides `on_duplicate` and names a bad row. Searching for the line's end before each object would have been quadratic,
so a line that has shown a second object is measured object by object.

## Metadata

A limit on bytes does not bound a decoder: `{},` is three bytes of JSON and about a hundred of Go, and a 9 MB Avro schema took 600 MiB.
Limits low enough for the worst text would refuse real tables. So `format/weight` counts 4 for each byte and 128 for each value, and the reader's lease pays before the decoder runs.
A Delta commit is weighed by action, so its length is free.

I wrote 22 kinds of hostile file at seven sizes each, and sent them to a node of 256 MiB that idles at 80. Twenty-one stayed at or under 207 MiB.
Delta schemas of up to 160,000 columns passed their weight, and that series reached 318. The columns that go into a plan now have a bound of their own, and it reaches 232. An Avro record of 22,000 fields reached 200,
for which a schema now counts six times and not four. Ten imports at once, of each of five kinds, reached 180 to 224.

## Padding with no header

sqlcmd with `-h -1` has no ruler to give it away. `NULL` with spaces after it is now a marker in any row: the assembly also stops at a field that begins with `NU` and ends
in a space or a CR, which is four more instructions for eight fields. The other values' padding is refused if the first rows' columns are in line and a number stands to the right of its own.
Lines in line are not enough, since PostgreSQL and Db2 export CHAR columns so, and there the spaces are the value's.

## A log that the store hides

A file is refused if its path is one that a lake's writer makes, if its columns have ids, or if its footer names such a writer (delta-rs, Hudi's keys, Iceberg's schema).
What is left is a file that no lake wrote. Iceberg's `add_files` and a Delta log's absolute paths adopt a plain export where it lies, and change neither it nor its folder.
So two buckets, one with such a table and one without, give the same answer to every request that the policy allows, and no reader can treat them differently.
A table may as well adopt a file from another bucket, where no listing would find its log. The file loads as the export that it is, with a warning.

| Other sign | Why not |
|---|---|
| Refuse every Parquet wildcard under a hidden folder | That is the usual policy, and a refused optional request must not fail a job. |
| Spark's names with a UUID for each file, and no `_SUCCESS` | Delta's parts are so, but so are Glue's nightly appends of one part. A Delta table's are in its folder, its partitions or a random prefix, and are refused by their paths. |
