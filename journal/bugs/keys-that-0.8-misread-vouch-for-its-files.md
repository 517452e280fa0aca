# Keys that 0.8.0 had misread vouched for its files

**Found by** a tester (a model), who tried to break the fixes of sqlcmd's padding and of dates in expressions.

**Showed** as doubled rows: the same statement on the same file succeeded after the upgrade, with a padded number in a text key, `DATE(@day)` of `05-JAN-27`, or a YEAR from SET.

**Cause.** Those fixes make other keys of the same files, but `plan.Rules` did not rise. Both loads had one Reading, so the primary key was trusted to notice.

**Fix.** Cluster version 8 has rules of its own. A statement whose key they can change gets a new Reading, and the former one counts as equal unless the tasks have met such a field behind the key. Another Reading for every statement, or for each with SET, was rejected: it would refuse standing upserts of files that are read as before.

**Cost.** Such a file is refused until its old rows are deleted or replaced. So is one whose key is the same, but comes from a padded number through a function such as ABS. An expression parses a date twice if it is not in SQL's spelling (not timed).

**Test.** `TestOnlyKeysThatAreReadAsBeforeVouchForAFileOfTheLastRelease`.
