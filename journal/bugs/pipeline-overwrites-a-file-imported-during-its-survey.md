# A waiting file overwrote a later one that was imported during its survey

**Found by** a tester (a model), on real processes with no fault.

**Showed.** Under `'replace'` and `'update'`, the older values won, and both files were `loaded`.

**Cause.** The file looked for other imports, then polled and read files, and took its ticket last. An import that began in between was unseen, and counted as the earlier. So was a batch that had no record yet, and a running import whose manifest lay in another folder.

**Fix.** The ticket comes first. The survey then waits for all nodes' batches with no record, and reads the running jobs afresh. So it sees every import with a lower ticket, and the others are later by the usual rules. Any import by a manifest or from a lake counts as one of its folders.
To refuse the file's publication after any other import would have starved it beside a feed.

**Cost.** Under those two options each file takes one more timestamp, and each survey makes a call to every node. Files that go side by side share a survey. A later `replace_where` or large DELETE waits while a file polls. None of this was timed on a fleet.

**Test.** `TestAWaitingFileLeavesALaterOneAloneThatIsImportedDuringItsSurvey`, and the case `manifest` of `TestAHeldUpFileLeavesALaterOneAloneThatNoPollHasFound`.
