# backup-is-full-when-a-dropped-table-expires-as-it-begins

- **Found by** `TestAModelComesThroughChainsOfBackupsUnderFaults`, once, in CI under load.
- **Showed:** The eighth backup of a chain, which came after a TRUNCATE, was full. No data was lost.
- **Cause:** A backup looks up its base's tables and then pins them. A base does not hold a dropped or truncated table. If that one's safe point passed the base in between, the pin was refused for all. CI's logs do not record the refusal; a hook there gives the same symptom.
- **Fix:** After a refusal the base is looked up again, and the tables that are left are pinned.
- **Cost:** Two more catalog transactions in that case.
- **Test:** `TestABackupStaysIncrementalWhenADroppedTableExpiresAsItBegins` in test/backup.
