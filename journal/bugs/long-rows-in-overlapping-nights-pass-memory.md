# Long rows in overlapping nights pass the memory

**Found by** a tester (a model), part "storage". Script: `long-rows-in-overlapping-nights-pass-memory`.

**Showed.** A scan of 16 overlapping nights with 6 MiB rows takes over 400 MiB of 256.

**Cause.** A reader held a page of every overlapping run, in up to three copies, and a long row is a page. Merges and unpacking read the same way.

**Fix.** Of a page over 128 KiB a reader keeps only the keys. It reads the page again when it wants the row, and has one such row at a time.
Bounding the runs that may overlap was rejected by reasoning: the rewrite that ends the overlap is itself such a reader.

**Cost.** Where runs overlap, a long row's page is read twice.

**Test.** `TestLongRowsOfOverlappingNightsAreHeldOneAtATime` (434 MiB before, 200 after), and `TestLongEntriesOfOverlappingRunsComeBackWhole`.
