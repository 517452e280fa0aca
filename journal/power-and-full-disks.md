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
writing Pebble's MANIFEST, and the node died in a panic inside a panic. A meta ended at its next write. Now no member may end in these tests (`eabb0ef`).

| Option | |
|---|---|
| A spare file to delete | Not built: it gives its space to whatever filled the disk. |
| Block all of Pebble's writes until there is room | Not built: a compaction could not delete its partial output. |
| Block only its log, MANIFEST and markers, and let tables fail | Chosen for nodes. |
| Stop etcd early, inside blocks that its database already holds | Chosen for metas, since etcd has no file system to wrap. |

**Rows could fill a disk for good.** They stopped only with the log, and collecting a dropped table takes a log entry. Now they stop
one reserve earlier. The first version left a shard without a leader when two disks filled together: one handed over
before it had heard of the other, and neither could record a vote. And a compaction could still run the disk down to nothing, so it too has a reserve.

**A disk that hangs failed the job**, in 1 of 14 trials of a new kind of fault. I first blamed a leader whose log is idle, gave it
a write to time, and saw 14 trials pass. The next 14 failed once again. A goroutine dump showed a sweep, stuck in a rename, with the lock
that every proposal with files needs (`74972d8`). The timed write stayed, for a job whose shards all have that leader, though no test needs it.

An elected meta on such a disk kept its place for 20 s: reads waited on its database, so nothing was proposed, and Raft never touched
the disk. Now a read that takes too long is followed by a write. The worst of 14 trials went from 20.2 to 3.1 s (`e206245`).

## A wrong guess

The first 84 power losses had one crash, on a file error. SIGSTOP returns before the process stops, so the node had lived
to see its disk fail, as none does in a power cut. The test now waits for the stop.
