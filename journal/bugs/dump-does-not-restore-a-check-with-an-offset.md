# A restore stopped at rows that their CHECK had taken

**Found by** a tester (a model), part "operator", in this script and in `dump-after-the-upgrade-does-not-restore-rows-that-a-check-took`.

**Showed.** The restore gave 3819 for a CHECK that compares with a time that has an offset, for one that an old column meets only by its old weights, and for two TIMESTAMPs that 0.4 had ordered by the clock in a repeated hour.

**Cause.** [The narrower excuse](restore-stores-rows-that-break-a-check.md) knew only TIMESTAMP columns and FROM_UNIXTIME. Two of the three were its regressions, and one came with the new weights.

**Fix.** A restore also excuses a CHECK with an offset in its text or the row's, and a row that meets it by the old weights. Two TIMESTAMPs within an hour are excused only in a table that the restore has made. Excusing every CHECK of such a table would cover all that 0.4 judged otherwise, but would let an edited dump break its new CHECK; the changelog says how to find those rows.

**Cost.** A restore binds each CHECK twice. An edited dump can store two TIMESTAMPs that are out of order by up to an hour, with a warning.

**Test.** `TestARestoreTakesBackRowsThatItsChecksOnceTook`. The script then gained two cases. A JSON column's `DEFAULT (NOW())` now restores (`TestARestoreTakesADefaultThatAnEarlierReleaseTook`).

**BINARY.** 0.4 let a column's collation outrank BINARY before a constant, and so stored `'A'` under `CHECK (d = BINARY 'a')`. A table that the restore has made now takes a row that meets its CHECK without that word, with a warning. An edited dump can store such a row too. The script passes.

**JSON.** Of 23 conditions that were tried on both releases, one more stopped a restore: 0.4's JSON_CONTAINS missed nested arrays. A table that the restore has made now also takes a row that meets its CHECK by that reading, or by 0.6's of [BETWEEN over JSON](json-between-picks-other-rows-than-mysql.md). A row that no release would have taken still stops it (`TestARestoreTakesBackARowThatAnEarlierReleaseMisjudged`).
43 conditions and their negations were then tried over ten types on 0.4.0, 0.5.0 and 0.6.0. Each took rows under about 450 of those CHECKs, and all of them restore. A function that is corrected later needs a case of its own. Marking old CHECKs in SHOW CREATE TABLE would cover them all, but it would change every upgraded definition, and the dumps that 0.4 made have no mark.
