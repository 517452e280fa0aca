# One bad row took thousands with it

**Found by** a tester (a model), part "files".

**Showed.** A stray quote and an inch mark 5,000 lines below made one record. With `max_bad_rows = 1` it was skipped, and the import succeeded.

**Cause.** A refused record was one bad row, however many rows it held. The test for that ran only for tabs and bars, and only if the first line was whole.

**Fix.** Where bad rows may be skipped, the reader notes each record that has a later line which reads as a row. The one place that skips rows asks
it, so this holds whatever refused the record: its width, a value, a CHECK or a stray escape. The last line of a quoted first field does not count,
since it always has the other fields.

**Cost.** With `max_bad_rows` or `dry_run`, records with line breaks are split twice more. A well-formed bad row whose text holds a row fails the import.
`TestBatchesHoldWhatRowsWould` drew such rows by chance, and leaves them out. A tester's fuzzer that plants rows inside values had 3 of 80 files refused, and the rest loaded unchanged.

**Tests.** `TestABadRowTakesNoOtherRowsWithIt`, `TestDamageSparesOtherRows`.
