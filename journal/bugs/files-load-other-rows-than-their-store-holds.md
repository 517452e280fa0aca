# Wildcards and downloads loaded rows that their source did not hold

**Table folders.** Wildcards passed over `_delta_log`, `.hoodie` and their like as if these said nothing of the other files. They say
which files count, so deleted and superseded rows loaded. Now each folder above a matched file is looked at. On S3 that takes
up to four small requests for each level of the prefix, all at once, after the first page. A refusal of these is passed over,
since policies often allow one prefix alone. Iceberg's `metadata` is a common name, so it counts only with a file of Iceberg's in it.

**Unfinished files.** Databricks' markers are read, not only noticed: a committed write can list older files as removed, or leave out a failed
task's. A half-copied file is refused and not passed over, because its rows would then be missing with no word.

**Downloads.** Nothing was summed. S3 gives a checksum only for a whole object, but most text files over 512 KiB are read in pieces on
several nodes. Reading each once more would double the traffic. A CRC is linear, so each piece returns its own CRC moved to its place,
and the coordinator adds them. The end of a row that runs into the next piece is summed as that piece read it.
Not covered: SHA sums of files that are cut, sums of parts, and Parquet files that are read by ranges. The ETag is not used as an
MD5, since a reply does not always show whether it is one.
