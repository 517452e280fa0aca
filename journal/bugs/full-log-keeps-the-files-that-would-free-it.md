# A full log keeps the files that would free it

**Found by** a developer (a model): `TestAddedNodeIsAWayOutOfFullDisks` failed once in a full run.

**Showed.** A node was added to three full ones. One of those gave up three replicas, but stayed at 38 MiB free, and could never write its log again.

**Cause.** Dropping a replica takes 6 to 8 MiB for a moment, which can cross the log's reserve. The loop that deletes files first waited for a sync of the logs, which waited for room.
A node that began below that reserve had a second trap: as a leader it could not apply the change of members that it had proposed, and a pending change kept it from handing over.

**Fix.** Logs are truncated and files deleted in separate loops, and a cut's files are released only after its sync. A leader that waits for room hands over if a majority can record the votes.

**Cost.** None known. A replica that misses entries meanwhile may need a snapshot, and so 10% free, as any other. Two ways round that failed and were taken out: to let the first MiB through, though a snapshot streams the data and not only its files' names, and to go down to 4.5%, where snapshots that arrive together starve each other. The old test can still fail that way, if the dip comes before the new node's snapshots.

**Test.** `TestAddedNodeGivesRoomToALogThatHasNone`. A hook spends the log's last MiB, which would otherwise carry the whole move.
