# A dump does not restore on the cluster that made it

**Found by** a tester (a model), part "operator". Script: `dump-does-not-restore-on-the-cluster-that-made-it`.

**Showed.** An INSERT of 1 MB of short rows gets 1038 on 256 MiB nodes, and a row near the limit gets 1153.

**Cause.** mysqldump fills each INSERT to 1 MB, whatever its index entries need: with enough indexes that passes a transaction's 64 MiB on any node.
The limits on a row and on a statement were set apart. And an import took rows, and JSON of a few MB, that no statement could read.

**Fix** ([the options](../restoring.md)). A restore's INSERT that is refused for its size is stored in parts, and may be as long as the longest row with every byte escaped.
A dump reads rows of any length on nodes of 256 MiB, and smaller nodes import none that they could not dump. Long JSON passes through both as text.

**Cost.** Such an INSERT is tried whole first, and is not atomic. Its error says how many rows were stored.

**Still open.** A row over a fortieth of `--memory` is dumped, but restores only on nodes that could INSERT it. With the limits taken out, restoring rows of 16 MB took 256 MiB nodes to 311 and 329 MiB.

**Tried again.** With the limits and the statements' budget taken out, six INSERTs of one row each went to three idle 256 MiB nodes. Rows of 15.9 MiB took the client's node to 266 MiB, or 332 with every byte escaped, and the other replicas to between 216 and 236. Rows of 8 MiB took it to 218.
A profile showed about 29 copies of the value before its commit, 14 of them from the engine printing the constant. Sparing those would need a second path for a restore's INSERT, past the parser and the engine, and replication alone would still leave a busy node 20 MiB.
A higher limit would only move the failure, and trade a clear error for a killed node. Neither was built.

**Test.** `test/memory/restore_test.go`. `TestADumpsInsertOfShortRowsFits` now sends a dump's first lines: its bare INSERT is still refused.

**Closed in 0.6.0.** An import refuses such a row too: `TestAnImportTakesNoRowThatWouldNotRestore`.
