# TIMESTAMPs outside UTC

Scripts: zero-timestamp-breaks-reads-outside-utc, timestamp-writes-outside-utc-store-another-time.

**Found by** a tester (a model), part "writes".

**Showed.** A zero that IGNORE stored could not be read in another zone. IGNORE stored zero for a skipped hour, and a TIME was moved by the offset.

**Cause.** The zero was moved like an instant. The other two had no case of their own.

**Fix.** Package `timezone` leaves a zero alone, and reads one that was stored moved as zero. Its bytes stay, so its index entries are still found.

**Cost.** None.

**Test.** `testdata/defaults.txt`, `TestIgnoreStoresTheEndOfASkippedHour`.
