# Parquet readers passed the memory together

**Found by** a tester (a model), part "files". Script: `parquet-readers-together-pass-memory`.

**Showed.** Sixteen files with large pages were all held at once.

**Cause.** A reader that had the whole lease gave it up whenever another waited, even to grow by nothing, and its pages stayed.

**Fix.** A full lease is kept. A reader that is still short of the whole gives its part up while it waits, as before, so that much stays uncounted.

**Test.** `TestAFullLeaseIsKeptThoughOthersWait`.
