# backlog-plans-again-one-by-one

- **Found by** a developer, a model, who lost a zone, a node and the elected meta in turn on 48 nodes, during an index build.
- **Showed:** Once the index was published, three of a thousand waiting batches planned again in 12 s.
- **Cause:** A batch learned of the new definition only at the head of the queue. Its second claim then waited behind all of its node's newcomers.
- **Fix:** A batch with only a few batches ahead plans again before its turn, without a write, and passes the newcomers.
- **Cost:** One more read of the catalog for such a batch. The backlog is still not known to clear at 70% load: claims go one by one, so groups stay small and keep the nodes busy.
- **Test:** `TestABacklogPlansAgainAllAtOnce` in catalog/fence.
