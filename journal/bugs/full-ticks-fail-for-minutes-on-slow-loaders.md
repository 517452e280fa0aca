# Full ticks fail for minutes on slow loaders

**Found by:** a season on 400 machines, and then a tester (a model), part "limits".

**Showed:** After a zone's loss, 25 ticks failed, 31 batches were aborted for "no progress", and an index build ended 310 s after the fault. The log gave the ticks' cause as `internal`. With three of six nodes held to 4% of a core, a burst of 60 batches did not clear in two minutes.

**Cause:** A tick took all that fitted a fixed room, was thrown away at a fixed limit, and came back at the same size. Batches went to the nodes that were ticking, however slow. Below 16 nodes each batch also brought its entries to the loader, which a burst so flooded that gateways took it for lost, and aborted its ticks. The log had the error of whichever call the limit had cut off.

**Fix:** Each tick is [cut](../recovering-from-a-backlog.md) to what the last ones have shown to fit. One that times out logs the cause `timeout`, and keeps its batches for a quarter-sized tick. One that has staged is published whatever the time. A loader with a slow tick races other nodes, and hands the table to one that is four times as fast. Entries stay on their gateway until their tick. A tick takes the batches that are jobs first, since a migration waits for their claims, and can open only with one of them aboard.

**Cost:** A burst on a quiet table takes about one more tick. A batch with over 64 KiB of entries takes one more round trip below 16 nodes. A node whose ticks take over a second spends some 20 ms of a core every 10 s on a race.

**Test:** `TestTicksAreCutToWhatTheirLoaderManages`, `TestATickThatTimesOutSaysSoAndItsBatchesTakeSmallerOnes`, `TestATickThatIsStagedInTimeIsPublishedHoweverLate`, `TestASlowLoaderHandsItsTableToAFasterOne`, `TestAMigrationWaitsOnlyForTheJobsInABacklog`.
