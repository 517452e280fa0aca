# A refused import destroyed the whole cluster's past

**Found by:** a tester (a model), part "caveats".

**Showed:** Minutes after one import got 1021, UNDROP, UNDO and AS OF failed for all tables, with 60 GiB free.

**Cause:** Any job that lacked room had the past given up, even if only an estimate said so.

**Fix:** Only a node whose own disk is short does that. The job's error names the setting that frees the past.

**Cost:** The operator lowers `version_retention_seconds` if a job needs that room.

**Test:** `TestAJobThatLacksRoomLeavesThePast`.
