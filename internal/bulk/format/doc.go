// Package format turns files into batches of fields, matched to a table's
// columns. It reads CSV, TSV, JSON Lines, Parquet and Avro, whole or in pieces.
//
// # Doubtful files
//
// If the table would take a file in two readings, and the file shows a sign of a writer that means the less usual one,
// the import refuses it and names the option that settles it. These are the signs for each option:
//
//   - null: whether an unquoted NULL (also with spaces after it), null or \\N is NULL. Under a quoted header, also NA,
//     NaN, None or "\\N". All are text if the file's first 256 KiB have a \N, and the words are if the column takes no
//     NULL. SET may deal with any of them itself, in an expression that the field reaches: NULLIF(@hub, 'NULL').
//   - binary_format: what a binary column means by \x00ff or DuckDB's a\x00b, or if a file's first 100 values in it are
//     all like 0x00ff, 00FF, AP8= or Python's b'a'.
//   - missing_member: what a JSON object means by leaving out a nullable column that has a default. The signs are the
//     file names of Spark, BigQuery and Snowflake, and a column with all its integers in quotes. A null in the first
//     100 objects outweighs any but Spark's.
//
// A folder's value is percent-decoded, and __HIVE_DEFAULT_PARTITION__ and __DEFAULT_PARTITION__ are NULL. A word that
// may be NULL or text (NULL, null, None, nan, NaN, NaT, <NA> or \N) needs null_folder. With no header, the fields may
// leave out the columns that folders fill. Rows that end in a delimiter, and fit both with and without such a column,
// need trailing_delimiter.
//
// # Dialects
//
// Amazon Firehose's JSON needs only format = 'jsonl', if its names have no ending. For Snowflake's HEADER = TRUE add
// header = true, and for FIELD_OPTIONALLY_ENCLOSED_BY add quote. A file with a name like Snowflake's data_0_1_0.csv
// needs that dialect if it seems to have escapes, or null = '\\N' if its backslashes are text.
//
// A dialect means delimited text whatever the file's name, but for BigQuery's and Snowflake's other formats. Under one,
// a row of empty fields is a row, a point is a decimal point, and U+FEFF in front of a first text value is part of it.
// MySQL's NULL is its escape and N, unless that is the quote. With an empty escape, an unquoted NULL needs the null
// option. So it does under a header, which the mysql client writes, unless the file's top has a \N.
//
// report_lines = 'skip' drops a ruler only under a header. A count, timing or prompt that fits the columns, from a writer
// that quotes no text, is dropped only at the file's end, or if it is a count under a blank line. Elsewhere it fails the
// import. Sqlcmd has no prompts, so under its dialect those are rows. Padding is dropped after any value, and before a
// number, date or time that fills its column.
//
// MySQL Shell's dumps are in the mysql dialect, but binary columns need binary_format = 'base64'. An import asks for it
// if a file has Shell's kind of name, or if such a column's first 100 values are base64 with padding.
//
// # Delimited text
//
// Files follow RFC 4180, in UTF-8, or in UTF-16 with a byte order mark. Lines end in LF, CRLF or CR. A header, title or
// skipped line that holds the other kind needs line_end, and is refused if it is the file's last. Outside quotes, so
// does a CR in a file of one column, and a file of CRs is refused for an LF before or after a row, or anywhere in its
// one column, unless that ends the file. Its last row may hold no LF if one ends it. In text that is not UTF-8, U+FFFD
// counts as invalid.
//
//   - Titles above the header, blank lines and copies of the header are skipped. A title that reads as a row, under the
//     header or under an earlier title, fails the import: give skip_rows.
//   - A line of only delimiters is skipped too. It needs empty_rows if a row follows it and the table would take a row
//     of NULLs.
//   - A later line of the same names in another order, or of other columns of the table, is a second header and fails
//     the import. So is one with unknown names too, if at least half are known and no other begins with a digit. If it
//     reads as a row, that takes three known names, or two if only two columns load. repeated_header = 'load' makes it
//     a row.
//   - A line of distinct plain words or years is a second header too, if it begins with a byte order mark or the
//     header's first name, or has a column's name in another column's place. It is a row if other rows near it have
//     such names for values.
//   - With no header or dialect, a byte order mark before a row is a joined file's, and is dropped. Before a text
//     column it fails the import, unless the file's top has U+FEFF inside lines too: quote the value if the mark is its
//     own.
//   - An unescaped Ctrl-Z at a file's end is dropped, and a row that runs into NULs there is bad. Either is a value's
//     if the last column takes raw bytes, or if the file's top has it elsewhere too.
//   - Ctrl-Z before a repeated header is a joined file's, and is dropped. With no dialect, so is one before a row.
//     Before unquoted text it fails the import, unless the file's top has it inside lines too, or has no CR and does
//     not end in it: quote the value if it is its own. Before raw bytes it is the value's if the last column is raw
//     too, or if a file of under 256 KiB does not end in it.
//   - A nameless column is dropped while it is empty. In a file of one column, an empty line is NULL.
//   - If most of the first 100 rows end in a spare delimiter, every row must. With no header, that needs
//     trailing_delimiter if the rows may have one column too many: another file of the import has no spare delimiter, a
//     dialect is given, each row begins with I, U or D, or the table has gained a column while the import waited.
//   - If all files of an import but one end in a line break, and they are at least three, that one may be cut short and
//     fails the import. A closing quote also shows a file to be whole.
//   - Spaces are kept, unless delimiter is not given and the header and the first 100 rows have one after each
//     delimiter.
//   - With tabs or |, a quoted field whose lines read as rows fails the import: give quote = '"' or an empty quote.
//   - With no quotes, and an escape or a dialect, a CR is text unless the header ends in CRLF. With no header, CRLF
//     after text in every line needs line_end. MySQL's unquoted export with CRLF is refused if a value holds an LF:
//     export with LF.
//   - A binary column gets its field's own bytes, whatever encoding says. Where they can't be told, as in UTF-16, only
//     ASCII loads.
//
// # JSON Lines
//
// Objects may follow each other on a line, and each then counts as a line in messages. A JSON column gets its member as
// written.
//
// max_bad_rows skips no line that may hold several rows: an array, an object after a bad or torn one, objects that name a
// column twice after other text, or a page. A page is an object that has no column but wraps rows: objects with a
// column, in a list or under their keys (three, or two with a digit), or lists that are as wide as the table or stand
// beside a column's name. Such lists may be its only column, if it names another.
//
// It is a bad row even with ignore_unknown_columns, as is any other object that has no column but holds lists of lists,
// or an object with a column. An object with columns of its own is a page too, if the rows in a dropped member name
// more columns than it does. A pretty-printed document fails the import if it has an object on a line of its own, which
// would pass for a row. So does a line that breaks off in a list, if the next line could be the list's next object.
//
// Nor does max_bad_rows skip a file's only line if that nests like a table: it wraps rows, has a list for a column that
// takes none, or has no plain value for any column.
//
// # Parquet and Avro
//
// A named index that pandas keeps only as a range in the footer fills the column of that name. If the range is not of
// the file's own rows, the import fails: write with index=True. Pages may use Snappy, Zstandard, gzip, Brotli or LZ4.
// Encryption, LZO, BIT_PACKED levels, INTERVAL, VARIANT and pandas' periods are refused by name.
//
// Dates from the old calendar of Spark and Hive keep their day. In Avro, timestamp-… is an instant and
// local-timestamp-… a clock time.
//
// Avro's other codecs, duration, big-decimal, and dates before 1900 from a writer with the old calendar are refused by
// name.
package format
