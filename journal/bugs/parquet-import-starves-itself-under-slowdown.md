# parquet-import-starves-itself-under-slowdown

- **Found by** a tester, which is a model, in its part "files".
- **Showed:** A Parquet file of 10 columns could not be read from a store that serves 8 requests at once.
- **Cause:** The reader held 8 replies unread while it waited for a ninth.
- **Fix:** After 2 s of nothing but refusals a node ends the requests that nobody is reading. They go on in ranges of 1 MiB, which fit the sockets.
- **Cost:** Those downloads are slower, and what their sockets held is fetched again.
- **Test:** `TestAReaderWithMoreRequestsThanTheStoreHasSlots` in source.
