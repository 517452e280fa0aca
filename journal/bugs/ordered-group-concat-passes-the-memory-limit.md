# An ordered GROUP_CONCAT kept every row

**Found by** a tester (a model), part "queries". Script: `ordered-group-concat-passes-the-memory-limit`.

**Showed.** A result of 1,024 bytes took 600 MiB.

**Cause.** All parts and keys were kept for one sort at the end.

**Fix.** At twice `group_concat_max_len` the parts are sorted, and those that would be cut off are dropped. The rest is counted.

**Test.** `TestAnOrderedGroupConcatKeepsOnlyWhatItShows`.
