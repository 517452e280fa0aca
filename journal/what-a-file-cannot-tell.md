# What a file cannot tell

Some imports gave other rows than their writer meant, with no message.

## The same bytes, with two meanings

Into `(id INT, n INT DEFAULT 7, b VARBINARY(9))`, from a file named `a.jsonl`:

| Line | One writer means | Another means | Stored with no option | The other reading |
|---|---|---|---|---|
| `{"id":1}` | Spark: `n` is NULL | A program that follows the manual: `n` gets its default | 7 | `missing_member = 'null'` |
| `{"id":1,"b":"dead"}` | Base64 of `75 E6 9D` | The four letters | The letters | `binary_format = 'base64'` |
| `{"id":1,"b":"3q2+7w"}` | Base64 of `DE AD BE EF`, with its padding left off | A token of six characters | The characters | The same |

Each pair of files is equal in name and in every byte, so no reader gets both right. Spark writes no mark inside its JSON, and its `_SUCCESS` file is
also Hadoop's and goes when the files are renamed or copied. Refusing both is the only other choice. That would stop every sparse file into a table with
a default, and every word or token in a binary column, which 0.4.0 loads, the first by its manual. So the import asks only where there is a sign:
Spark's file name or dialect, or whole groups of four characters with padding or mixed case ([exporters-text.md](exporters-text.md)).

A line such as `{"id":1,"rows":[{"id":2},{"id":3}]}` is of the same kind: a page of two rows, or one row with children. Since it names a column it counts as one row,
which is bad unless `ignore_unknown_columns` is given.

## Lines that may be no row

Into `(name TEXT, note TEXT)`:

| Lines | One writer means | Another means |
|---|---|---|
| `name,note`, `Ann,a`, `2027,name`, `b,Bob` | Two joined files, the second with a column `2027` | Three rows, one with the note `name` |
| `{"name":"a","legs":[`, `{"name":"b"}`, under `max_bad_rows` | One document, cut off after its first child | A row torn by a crash, and the whole row that the restarted writer added |

Again the files of each pair are equal in every byte. No reader gets both right, so [both are refused](bugs/files-load-other-rows-than-their-writer-meant.md), as narrowly as the bytes allow.

## A local file rewritten with the same size and time

`skip_loaded` left it out, and a running import did not notice the change. It takes a tool that sets the time, as `touch -r` does.
An object store's ETag has no such gap. Here the bytes can tell, but nothing short of all of them.

| Option | Result |
|---|---|
| The inode's change time as the version | Built. The rewritten file loads. But so does one whose permissions changed, a second time and silently: a `chmod -R` would double every night. Undone. |
| The change time only to pin a running import | Not built. A `chmod` or a link would fail healthy imports, and `skip_loaded` would be as before. |
| A hash of a file's ends, taken in the listing | Not built. It misses a correction in the middle, and opens every file on the coordinator. |
| Tasks hash what they read | Not built. Their pieces overlap and move, Parquet is not read whole, and a touched file would still need a reader of its own. |
| The nodes sum each file while the job is planned. A file whose change time has moved is summed again | **Chosen.** The sums are in the plan, so they outlast a takeover and come before any task's read. |

What stays unseen: a file that is rewritten and put back within one import, and a file system with no change time of its own, such as FAT.
