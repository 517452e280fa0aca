# Testing syncs and full disks on real file systems

## Problem

The fault suite kills processes, and the kernel keeps what they wrote. So every fsync could have been missing with all
tests green. Its full disk was on one node only.

## Options

| Option | Sees | |
|---|---|---|
| Pebble's crashable in-memory file system | Only what goes through Pebble: not etcd, staged files or labels | Not built for whole members |
| A device-mapper target that drops writes | Everything, and torn writes too | Not built: more to set up and to leave behind |
| ext4 on a loop device, shut down without a flush | Everything but torn writes and folders' fsyncs | Chosen |

## Would it notice?

No power loss found a missing sync, so each of four was taken out in turn, by hand, under the loss of all members.

| Sync taken out | Caught in trial | As |
|---|--:|---|
| The Raft log's | 1 | Confirmed inserts and a whole index gone |
| Staged files' | 1 | The cluster does not come back |
| etcd's | 1 | The cluster does not come back |
| The store's, before a link or a log's truncation | 3 | The shards are lost |

## What it found

**Planning counted space that no import may use.** A node keeps up to 512 MiB from import files, but planning compared
the need with all free bytes. With 60 MiB free, an import of 80 MB passed, took its table, retried for 40 s and failed.
Both now ask `headroom`, and the refusal comes in milliseconds. `TestImportThatCannotFitIsRefusedAtPlanning` shows it.

**A full majority looked like a network fault.** Replicas that cannot write their logs cannot vote. Most attempts said
"the disk is full", but the job reported its last one: "shard 4 has no leader", which tells a scheduler to try again.
Before it aborts, the coordinator now asks for the disks. Seed 0 of `TestFullDisk` shows it.

**A reserve does not hold against another writer.** In one of 28 trials the ballast took the last block while a link was
writing Pebble's MANIFEST, and the node died in a panic inside a panic. Pebble cannot go on from there, so the node now
ends with the cause (`TestStoreThatCannotListItsFilesEndsWithTheCause`). Two ways to survive it were not built. Blocking
writes until there is room would also block a compaction from deleting its partial output. A spare file to delete gives
its space to whatever filled the disk. A failed switch of Pebble's own log still panics, since it bypasses the logger.

## A wrong guess

The first 84 power losses had one crash, on a file error. SIGSTOP returns before the process stops, so the node had lived
to see its disk fail, as none does in a power cut. The test now waits for the stop.
