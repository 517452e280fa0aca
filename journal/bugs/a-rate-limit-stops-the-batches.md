# A rate limit that is never reached stops the batches

**Found by:** a tester (a model), part "limits".

**Showed:** With `bulk_rate_limit` at hundreds of times what the batches brought, a cluster loaded a fraction of them, and the rest piled up as jobs.

**Cause:** Ticks were not counted against the limit, so any limit switched them off. Each batch then staged alone on all shards.

**Fix:** A batch's gateway counts its rows against the limit twice, as read and as written, and ticks go on. A batch of more than a second of the limit is a job.

**Cost:** A tick's work is counted on the gateways, and not on the nodes that write it.

**Test:** `TestTicksGoOnUnderARateLimitAndKeepToIt`.
