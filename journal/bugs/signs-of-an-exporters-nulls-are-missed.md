# Signs of an exporter's NULLs were missed

**Found by** a tester (a model), part "files".

**Showed** as defaults for the NULLs of Databricks' and BigQuery's JSON, and the text NULL or NA from the mysql client, from R under a title, and beside a NULLIF on another field.

**Cause.** Each sign was read too narrowly: one form of name, only columns that load as they are, the file's first line for its header, and all expressions for any field. A dialect switched the doubt of markers off.

**Fix.** Databricks' names count, and so do integers that SET computes from. The header's own line shows its quotes. A marker is dealt with only by an expression that its field reaches. The `mysql` dialect with a header doubts the word NULL.

**Cost.** Such a file whose NULL is text needs `header = false, skip_rows = 1`.

**Test.** `TestMembersThatAnExporterLeavesOut`, `TestSetHidesNoSignOfAnExporter`, `TestSetMayDealWithAMarker`, `TestDoubtsAndWhatSettlesThem`.
