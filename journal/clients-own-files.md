# A client's own files

**Problem.** A file had to lie where the nodes could read it, and mysqlimport got a syntax error. An import's tasks read any part of a file, several times and on any node,
but a client sends its file once, from the start, to one node.

| Question | Chosen | Why |
|---|---|---|
| Where do the bytes wait? | On the receiving node and one other, in blocks with sums | Not every cluster has a bucket that it may write. The copy follows the first as it grows, and moves to another node if its own fails. |
| Are they synced? | No | Nothing is confirmed before the publish. A copy that a power cut has damaged fails its sums, and the reader turns to the other. |
| Who removes them? | Each holder, once the receiver has let go and then no job names them | The receiver lets go after the job is recorded, so in this order nothing needed is missed. |
| How are MySQL's clauses read? | The receiver respells the text in the `mysql` dialect, one row to a line | A terminator of several bytes or a line's prefix can only be found from the start. The respelt file is cut and read by all workers, and the fast parser gained no case. |
| What happens in a transaction? | The import's reader and converter feed INSERT's own writer | Values, defaults and SET cannot differ between the two ways. |
| How does `--local` send several files? | A statement for each, and then the import | Drivers answer one request for a file in a statement. Go's also reports a failed read as the file's end, so the import must be a statement that the command can withhold. |

## Speed

The aim was a third of an import's speed. The times are for 4 million rows in 509 MB, on eight crowded cores, as the least of three. Only the ratio within a row means much.

| Step | Import, s | LOAD DATA, s | Respelling, CPU s |
|---|--:|--:|--:|
| Field by field, and the second copy afterwards | 0.79 | 2.80 | |
| The copy meanwhile, and a shortcut for lines with no quote | 1.04 | 4.96 | 2.4 |
| A shortcut for any run of plain fields | 1.04 | 2.87 | 1.0 |

The first shortcut was a wrong guess: most lines end in a quoted note, so it translated them in vain. Respelling on several cores was not built.

## Checked against MySQL 8.4

Each statement ran on MySQL, as a job, and in a transaction: 45 by hand, for each clause, and 750 with seeded terminators, quotes, escapes and bytes.
The two ways always gave the same rows. Beside the differences in the [manual](../docs/local-files.md#differences-from-mysql), MySQL has two oddities at a file's very end that were not copied:
it drops extra fields there with no warning, and keeps the last value's quotes if the escape is the quote.
Files with other line breaks than the statement's made both systems take many rows for one value, or for the ignored header, so those are now refused.
So are rows that end in CRLF, whose returns both stored. To strip those would differ from MySQL with no sign, and INTO OUTFILE leaves a value's own last return unescaped.
One find was a fault: a last line of one empty field and a terminator was dropped as blank. It is now a row.

## In a transaction

29,000 rows with three indexes took 1.4 s with their COMMIT, in one run. A million rows met the transaction's limit, after 11 s.
