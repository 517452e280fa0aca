# A dump does not restore on the cluster that made it

**Found by** a tester (a model), part "operator". Script: `dump-does-not-restore-on-the-cluster-that-made-it`.

**Showed.** An INSERT of 1 MB of short rows gets 1038 on 256 MiB nodes, and a row near the limit gets 1153.

**Cause.** mysqldump fills each INSERT to 1 MB, whatever its index entries need: with enough indexes that passes a transaction's 64 MiB on any node.
The limits on a row and on a statement were set apart. And an import took rows, and JSON of a few MB, that no statement could read.

**Fix** ([the options](../restoring.md)). A restore's INSERT that is refused for its size is stored in parts, and may be as long as the longest row with every byte escaped.
A dump reads rows of any length on nodes of 256 MiB, and smaller nodes import none that they could not dump. Long JSON passes through both as text.

**Cost.** Such an INSERT is tried whole first, and is not atomic. Its error says how many rows were stored.

**Still open.** A row over a fortieth of `--memory` is dumped, but restores only on nodes that could INSERT it. With the limits taken out, restoring rows of 16 MB took 256 MiB nodes to 311 and 329 MiB.

**Test.** `test/memory/restore_test.go`. `TestADumpsInsertOfShortRowsFits` now sends a dump's first lines: its bare INSERT is still refused. `TestARowThatOnlyAnImportTakesRestores` is expected to fail.
