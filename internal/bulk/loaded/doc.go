// Package loaded keeps each table's ledger of the files that it has had, and says which of a job's rows may
// therefore be in the table already. stage/lineup.go then looks at the rows themselves.
//
// The ledger lies in the table's own key range, so it is replicated like the rows and goes with them. It has a Load for
// each origin of files, which lists them. Each digest of a file has a key of marks, which say what the table holds of it.
// So an import touches only the keys of its own files, and a copy reads the Loads of the origins that it brings in one scan.
//
// A job enters its files once its tasks have read them, and learns in the same transaction who has entered them before.
// So of two rivals the later finds the earlier. A job's entries count from the write that publishes it, which puts it
// among the table's RecentImports. A later job copies that fact into the ledger, so the catalog keeps nothing for each import.
//
// # How a file is recognized
//
// A table remembers its files until TRUNCATE or DROP. It knows each by its decompressed content, and by the values that
// its rows store of its folders. Nothing else of the table, the statement or the session enters into that. Files with no
// rows don't count. A Parquet file's content is its bytes, and also its rows where the table generates its keys
// and takes all of its columns.
//
//   - A file with a loaded one's content counts as that file, unless the folders of both fill one column with different values.
//   - A file that has a loaded one's first four rows, its last four, or its six with the least hashes, under the same SET
//     and folders' values, is an edition of it. That is judged as it is, but never skipped. The rows must differ from
//     each other. Its last don't count under WHERE, max_bad_rows or a SET that reads SOURCE_FILE().
//   - So is one with the same first rows under another SET or other folders, unless those give one column different values.
//     Where the table generates its keys, Parquet and Avro are compared so by the columns that it took of both,
//     unless the files have other fields and each has filled a column that the other has not.
//   - A file that has a loaded file's name, and one of its sampled rows is an edition too. The sample is four rows at
//     each end, and eight more where the table generates its keys. A name keeps the samples of its last 16 files.
//     In a table with a key, a text with a loaded one's name and size is compared with it by first keys.
//   - A file that has only a loaded file's name is an edition too, since a correction may have changed every row. It is
//     a new file if a unique key would catch repeated rows, or under reused_names. A copy of its rows needs that option
//     too, unless the file's import had it.
//   - A file that has the content or such rows of another file in the same import counts as that file, unless each
//     only repeats fewer than eight different rows, or they are different parts of an export.
//
// An import learns all this as it loads, so a refusal comes only once the files have been read. skip_loaded goes by
// names and versions, and reads ahead only a changed file that may be the same.
//
// If two loads of a file have no keys to compare, because the table generates them or the options or the key's types
// differ, any row left of the first refuses the second. A correction that is repeated may add no row while the table
// has an older one that was given another key.
//
// # Queries
//
// A query makes new rows. Any that it has added since a load count as that file's if the table generates its keys, or if
// the query hands on rows of that table: directly, or through other tables and under other keys. Only the changed files
// and the copies of a standing upsert are spared that.
//
// A query's target notes the tables with files behind its rows: see schema.Donor. If it has or takes one of their names,
// its next import takes in their files, which then count for all its rows from queries. They are compared by their keys if
// the query kept those, and skip_loaded refuses them until they are marked. Other files load as ever, and so do those that
// were undone before the first query. A table also notes that it was renumbered, since a query's rows forget their first
// keys, and that a query has given it rows from its own past, which may be an undone file's. An undo may not bring rows of
// queries back beside a later load of such a file.
//
// # Gaps
//
// A table may hold files that it has no record of: after a dump's restore or an accepted loss, and if its donor had
// expired or been crowded out before that import, or stayed behind in a backup's cluster. It then asks for mark_loaded, unless a key
// would notice. A marked file needs reload for as long as any older row is left. If the table holds no file, the user
// loads one with reload and marks that. A load that finds no row in doubt ends the Gap, until an undo brings one back.
// That needs reload if the table has meanwhile loaded a file from before the Gap.
//
// # WHERE and copies
//
// A table remembers the WHERE under which it loaded a file. skip_loaded leaves out a file that was loaded whole, or
// under the same WHERE, with the same assignments and columns behind it. Other assignments, such as the night's date,
// may differ. It refuses a file that was loaded under another WHERE, or under one that calls the clock or chance. The
// same goes for the files that a copy with a WHERE takes over from its source: give mark_loaded to have them skipped.
//
// Without skip_loaded, another part of a loaded file can be imported if the primary key would notice any row that comes
// twice. A key does not count if it depends on the clock, on chance or on SOURCE_FILE(), or if its assignments have
// changed. Otherwise give reload.
//
// A copy is refused if the table still holds one of its rows, or may since one dump has filled both. So a copy of a table
// into itself needs replace_where or reload. The table remembers the files whose rows came. skip_loaded skips those if the
// copy had no WHERE. It refuses them if they were loaded together, with keys of their own, and the source had deleted some
// of their rows.
//
// A copy that leaves its table no other rows also takes the rest of its source's files, and its labels. Those count
// once it has the source's name, before or after the copy, and such a label gives an error instead of attaching.
//
// If a table was copied into another twice, undoing the first copy frees none of its files while the rows of the second
// are there.
//
// # Labels
//
// A label gives an error instead of attaching if that could hide missing rows:
//
//   - The statement has another source or other options.
//   - Its pattern or manifest now has a file that its job has not read, that skip_loaded would not leave out, and of
//     which its WHERE keeps a row. A job that still runs is judged by its plan.
//   - It is a copy, and its WHERE now picks a row of a file that it did not bring, or only rows that were inserted
//     since, or by a dump that may be later. To find out, the client's node reads the source, if that has changed.
//   - The job left out files or rows, and an earlier job has been undone since.
//
// # Stored form
//
//   - A table's ledger of files. Index id FFFFFFFE, on up to 64 shards. Each origin has records (L) that list its
//     files, with its reading, its WHERE and its count of rows. Each 16-byte digest has a key (M) with up to 16 marks,
//     which repeat what the table holds of such a file. A file has its URL, and digests of its name and version, of its
//     content with its folders' values and without, of its name alone, and of its ends and least rows. Its content is the
//     size, CRC-64/NVME and CRC-32C of its decompressed bytes. Lakes and labels have digests too. An entry counts if it
//     is from its job's last epoch (A), and that job is among the table's recent imports or has a key P. Events (E)
//     record undos, the donors taken in, and files that the table may not know. A file takes about 500 bytes before compression.
//   - Loaded files before 0.8.0. The same index, under lower-case kinds: marks (d), jobs (j), spans of keys (s), notes
//     of moved keys (n, q, y), and those before 0.6.0 (h, p, v, w). A table's first job converts them: see former.go.
//     Their digests stay, so such a table also looks a file up by its ETag or the XXH3 hashes of its 4 MiB blocks, and
//     by its size and first 64 KiB. For that it reads a new local file once more, and the head of a Parquet file.
package loaded
