# Deleted keys stayed in the MANIFEST and the logs

**Found by** a developer (a model), while tracing keys that stayed in table files.

**Showed.** On a quiet node, a deleted row's key could be read in these files long after `erase_deleted_seconds`.

**Cause.** Pebble's MANIFEST quotes the ends of every file that the store has had, until it reaches 128 MiB. Pebble reuses its write-ahead logs without clearing them.
A shard's Raft log was cut only once it had 1,000 entries, and its store dropped them only under further writes.

**Fix.** Each sweep ends by replacing all three. It flushes once for each spare write-ahead log, while reuse makes new files instead. It has the Raft logs cut however short they are, and compacted.
Pebble has no call that begins a new MANIFEST. It does so when the old one is over a size and has more changes than the store has files. So that size is now 1 MiB, and a sweep
ingests and excises files that hold one deletion each, until it has seen two new ones. Deleting the old MANIFEST by hand would save one of those, but could take it from under a checkpoint.

**Cost.** Once a week by default, up to six flushes, and about as many tiny files as the store has. A busy store also rewrites its MANIFEST more often, which at most doubles those bytes.
A log that an absent replica needs is still kept.

**Test.** `TestDeletedKeysLeaveEveryFileOfEveryNode` in test/replication. `TestTheFirstAndLastKeysOfARunLeaveTheDiskInTime` now reads all of the store's files.
