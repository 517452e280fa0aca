// Package lake reads the logs of Delta Lake and Iceberg tables, which say what files, columns and rows a table has now.
// The files themselves are Parquet, and package format reads them.
//
// # Columns and rows
//
//   - The table's present columns are matched as a header's are. Renamed columns keep their values, and a column that
//     was added later is NULL in older rows. So it is with a struct's members. Values have the table's present types,
//     which may be nested 32 deep.
//   - A file's column is found by its id, or by the name mapping if it has none. A file fails the import if it lacks a
//     required column, if a name mapping gives it two readings, or if it lacks a column and has another that the log
//     does not explain.
//   - Partitions come from the log, and not from the names of folders. Values arrive as from Parquet.
//   - Deleted rows are left out, and are in none of the job's counts. Under on_duplicate, the files are in the order of
//     their commits.
//   - on_duplicate fails if it must choose between different rows whose order the log leaves open: those from before
//     the last compaction, UPDATE, DELETE or MERGE that rewrote files, or those of expired commits, any of which may
//     have been a compaction.
//   - skip_loaded is refused, since compaction and UPDATE move old rows to new files. For the same reason, a second
//     import of a table, which is known by its id and by its URL, is judged like a file's second load, whatever its
//     files. To load a table again, use replace_where.
//
// # What a log leaves open
//
// A Delta partition's timestamp may have no zone. It is taken for UTC if the log shows that delta-rs or Delta Kernel
// wrote it. Import any other such table, as from Spark before Delta 3.3, in the writer's time_zone.
//
// An Iceberg writer that dies just before its commit leaves a file that looks like any other. So a folder is enough
// only where it shows that its newest file was committed: if the files are Hadoop's v1.metadata.json and so on, or if
// metadata/version-hint.text names the newest. Any other folder is refused, and the message has the URL of its newest
// file.
//
// A table that was copied to another folder is read from there.
//
// # Limits
//
// A log may name no file outside the places that an import can read. Metadata is weighed before it is decoded, and a
// file that could take a node past --memory fails the import. A file's path and partition are at most 64 KiB.
package lake
