# A rewrite dropped the records of old jobs

**Found by** a model that read the code.

**Showed.** After an ALTER that rewrote the table, a touched file from before 0.6.0 overwrote later updates, and the label of a copy by 0.7.0 attached over other rows.

**Cause.** A rewrite copied only today's kinds of record, though three checks still read the old ones.

**Fix.** It copies all but the digests, which have been converted (86ba5c4b). A restore also converts an old backup by the sources that its table had. I could not make that one show.

**Cost.** None.

**Test.** `TestARewriteKeepsTheRecordsOfOldJobs`, `TestARewriteKeepsTheDoubtOfATouchedFile`. `TestARestoreDoubtsTheKeysOfATableThatReplacedAnOlderOne` passes without the fix too.
