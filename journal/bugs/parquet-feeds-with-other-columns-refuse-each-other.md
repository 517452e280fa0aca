# Parquet feeds with other columns refused each other

**Found by** a tester, which was a model, on real processes.

**Showed.** Two feeds filled other columns of a table with no key, and both began with the same sensors and day. Each night the second was refused as a grown copy of the first. 0.8.0 loads it.

**Cause.** Since bf196380, Parquet and Avro are compared by the columns that the table took of both. That was meant for one file and a table that has changed, and took no notice of files with other fields.

**Fix.** A mark has a hash of the names of all its file's fields. Files with other fields are no editions if each has filled a column that the other has not.
The hash alone would have let a file load twice that had gained a field along with its table.

**Cost.** Six bytes in two marks. A file that has grown, has another name, and has both lost and gained a field is new, as a CSV file is.

**Test.** `TestParquetFeedsThatFillOtherColumnsAreNoEditions`.
