# Delta Lake, Iceberg and Avro

**Problem.** A wildcard over a lake's table is refused, because it would bring deleted rows back. So such a table had to be exported first.

| Question | Chosen | Why |
|---|---|---|
| A library for the tables? | No: the logs are read in `bulk/lake` | The import needs only a list of files, through its own access to stores and its own limits on memory. Delta's kernel is in Rust, and Apache's Iceberg library for Go is built on Arrow. Neither was tried. |
| A library for Avro? | `twmb/avro` for schemas, codecs and Iceberg's manifests | Rows are walked by hand, since a file is cut at its blocks and each value is only to be spelt. With `roaring` for deletions, the binary grew by about 2%. |
| Refuse deletions, or read them? | Read those by position | Databricks and Athena write them by default. A bitmap for each file is cheap. Equality deletes need a join, and are refused. |
| Where do a file's columns come from? | The table's schema, by id or stored name | By the file's own names, a column that was dropped and added again would get its old values, and a later one the target's default in place of NULL. |
| Which Iceberg metadata is current? | The highest, only where the folder shows its commit | Hadoop's tables commit by a rename, and a version hint follows a commit. Otherwise a crashed writer's file is like any other, so the first version, which took the highest anyway, could load uncommitted rows. Another UUID among the lowest is a table that was made in the same folder. |
| `skip_loaded`? | Refused | After a compaction it would load old rows again, with no sign. |

## Checked against other readers

Tables that Spark, Java and Python had written were taken from the tests of delta-kernel-rs, duckdb-iceberg and icebird. None of them is in this repository.

| Sample | Result |
|---|---|
| 158 Delta tables | 129 gave the rows of their expected files or of delta-rs; nested values were compared only for NULL. 17 are broken or unsupported, and fail in both. 4 have a column that is refused here. 7 load here and had no answer to compare. |
| The one that differed | Spark had written a partition's timestamp in its session's zone. Taking it for UTC, as Delta's kernel does, was seven hours off, so it is now read in the session's zone. |
| Iceberg tables of duckdb-iceberg | Most are damaged on purpose, and are refused. 14 gave PyIceberg's rows, and about 10 more did with the check of files' sizes off, since they had been edited by hand. Three differed because PyIceberg gives NULL for a partition of 0 or false. |
| Iceberg's deletions | Position deletes by Spark and by Java left the rows that their files say, and a deletion vector left the expected count. |

The [manual](measurements-0.6.md#lakes-and-avro) has the times. The log costs nothing that could be measured. Avro takes 1.7 times the processor time of Parquet, since each value is spelt and parsed again.

Imports that use none of this were timed before and after 5372ea67, eight times each, on 2 million rows. The median processor time was 2.99 and 3.07 s for 2,000 CSV files, and 2.78 s both times for 40 Parquet files.
Runs of one binary differed by a fifth or more. An earlier three, always in the same order, had shown the CSV files 14% slower.
