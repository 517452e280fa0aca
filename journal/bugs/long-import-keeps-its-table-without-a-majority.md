# long-import-keeps-its-table-without-a-majority

- **Found by** a tester, which is a model, in its part "scale".
- **Showed:** An import whose shards had lost their majority read all its files first, and aborted after 297 s.
- **Cause:** Shards were probed only while the job stood still, and reading needs no shard.
- **Fix:** A coordinator probes every 10 s, whatever the job does.
- **Cost:** One small call for each shard and job every 10 s. An outage of 45 s ends an import that is still reading, which could once outlast it.
- **Test:** `TestLongImportEndsOnceItsShardsHaveLostTheirMajority` in test/faults.
