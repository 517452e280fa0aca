# A Delta partition took the default zone

**Found by** a tester (a model), part "files".

**Showed** as rows an hour late from a table that Spark had partitioned by a timestamp in Oslo.

**Cause.** The log has such a value with no zone, and the session's was taken even if nobody had named one.

**Fix.** The import is refused while `time_zone` is `SYSTEM`, if it loads such a column.

**Cost.** A table that was written in UTC by such a Spark needs `SET time_zone = '+00:00'`.

**Test.** `TestADeltaPartitionsTimestampIsInItsWritersZone`.
