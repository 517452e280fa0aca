# One failed read during a drop removed other tables' rows

**Found by** a tester (a model), with the script of this name.

**Showed.** One read of one node gave EIO while it cut a dropped table out of a file. Two other tables then lacked a third of their rows there, with no error. If a compaction replaced the file before the node was rebuilt, that stayed so.

**Cause.** Pebble's excise ignores an error of the seek that finds a cut file's new bounds, and drops that side. `checkEdges` reads the same blocks first, which guards against lasting damage only.

**Fix.** A read that fails inside that seek ends the process, before the MANIFEST names the cut. The seek is known by its name on the stack, which the test pins.

Options left: repeating the read, or warming the cache, only narrows the window. Ending the process at any failed read during an excise would crash a lone node in a loop while it drops a damaged table. A patched Pebble needs a `replace`, which `go install` refuses.

**Cost.** Such a node restarted, [until the cut stopped reading the disk](failed-read-during-a-cut-crashes-the-node.md).

**Test.** `TestAnExciseWhoseReadsFailDropsNothing` in internal/storage/shard fails each read of an excise in turn. Without the fix, the tenth loses 3,001 of 10,000 entries.
