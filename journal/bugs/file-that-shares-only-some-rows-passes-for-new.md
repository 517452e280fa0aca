# A file that shares only some rows passes for new

**Found by** a model, which left it as a test that was expected to fail.

**Showed.** A file with another name, other ends and other least rows stores again the rows that it shares with a loaded one.

**Cause.** A file is known by 14 of its rows.

**Fix.** Open, and no rule can be right. With no key, two files may well have some equal rows that are meant twice, such as two sales of one article, and they are the same bytes as two overlapping exports.
Where keys have expired or changed, a new night may use them again, with equal rows too. To refuse all of those would take a digest for each row that the table ever had.

**Test.** `TestRepeatsThatTheGuardStillMisses`, expected to fail.
