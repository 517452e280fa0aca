# many-dropped-indexes-stop-a-shard-for-good

- **Found by** a tester, which is a model, in its part "storage".
- **Showed:** A committed Collect with over 131,072 indexes could not be decoded, and its shard stopped for good.
- **Cause:** The list had no bound, and the decoder had the library's default one.
- **Fix:** Collect names at most 4,096 indexes and loads. Commands, a shard's state and the heads of runs are decoded with wire's limits, which also frees a shard that is stuck. Two decoders keep the default: a union filter's footer can be made again, and the watermarks name a few files.
- **Cost:** None.
- **Test:** `TestEntryWithAVeryLongListIsApplied` in shard.
