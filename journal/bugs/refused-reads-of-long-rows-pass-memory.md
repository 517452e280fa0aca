# Refused reads of long rows took a node past its memory

**Found by** CI: `TestRowsTooLongForTheNodesAreRefusedAndCanBeDeleted` failed once on a busy machine, with a peak of 263.7 MiB on a node of 256.

**Showed.** Taking the peak after each step showed that the import stays below 210. The ten reads that are refused added up to 43 MiB more, in 5 of 42 runs.

**Cause.** Each read kept its copy of the 15 MiB row while it waited for a turn, and only then refused it. And a turn is waited for 2 s at most,
so on a busy machine the waits of all readers ran out together.

**Fix.** A row is refused before the wait. Reads wait one behind another, while the log's own work still waits for 2 s at most.
Afterwards the reads added nothing to the peak in 12 runs on two shared cores. The failure itself was not reproduced, before or after.

**Cost.** Reads of very long rows on a full node queue, where they used to overlap.

**Test.** `TestReadsThatOutwaitTheirTurnDoNotRunAllAtOnce`. The test that failed is unchanged.
