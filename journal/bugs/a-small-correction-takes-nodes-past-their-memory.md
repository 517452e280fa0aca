# A small correction takes nodes far past their memory

**Found by:** a tester (a model), part "batches".

**Showed:** A file of 55 KB with the keys of 8,000 documents of 50 KB took nodes of 300 MiB to 1,063. A correction of 4 MB to a table with 20 indexes took one to 633.

**Cause:** A batch was weighed by its input. All stored rows with its keys were fetched in one call, and the entries of all indexes were held, with no account of either.

**Fix:** Routing counts each entry and each stored row. A batch that passes the room of a tick stops there, and becomes a job. One that holds over three times its rows first waits for that memory. Stored rows are read in growing pieces, each a random sample of the rest, so that the first show how long they are.

**Cost:** A correction of a table with TEXT, BLOB or JSON takes up to three more rounds of lookups. A batch with many entries is routed partly, and then again.

**Test:** `TestABatchWithMoreEntriesThanATickTakesGoesAlone`, `TestACorrectionFetchesNoMoreStoredRowsThanATickTakes`.
