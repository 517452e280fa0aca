# A large LOAD DATA … REPLACE ran out of memory

- **Found by:** a tester (a model), part "review of the fixes".
- **Showed:** Three million rows got 1038 on a node of 256 MiB. 0.6.0 loaded them.
- **Cause:** The new look at the order of lines kept an entry for each in memory.
- **Fix:** Their hashes are sorted on disk.
- **Cost:** 16 bytes of disk for a line.
- **Test:** `TestALongReplaceIsAJobUnlessItsOrderMatters` in test/corrections/choice_test.go covers the sort on disk, but is too small to run out of memory without it.
