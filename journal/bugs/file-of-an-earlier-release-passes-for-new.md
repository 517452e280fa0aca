# A file of an earlier release passes for new

**Found by** models, which read the code and tried it.

**Showed.** After the upgrade, a file stores its rows again in five cases.

**Cause.** The earlier release recorded too little.

**Fix.** Open.

| Case | Why it stays |
|---|---|
| A query rebuilt the table before 0.9.0, or 0.4.0 copied into it | The table has no record of the source. It is the same as one that any other query or copy has filled, and each of those would be refused. |
| It was renumbered before 0.9.0, and rebuilt since | It has no note of that. Its rows could tell, by [a scan that was not built](night-renumbered-before-a-rebuild-loads-twice.md). |
| The file was loaded by 0.8.0, and has another name and other first rows | Its last rows are in its record, but not among the marks. A pass over each ledger could add them, and was not built. |
| It was loaded before 0.8.0, and changed before `skip_loaded` met it | Those records have no row of a file. Doubting its name would refuse each new file of a feed whose key vouches for it. |

**Test.** `TestRepeatsThatAnEarlierReleasesRecordsCannotShow`, expected to fail.
