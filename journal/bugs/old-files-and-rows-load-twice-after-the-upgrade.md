# old-files-and-rows-load-twice-after-the-upgrade

- **Found by** testers, which are models, in ten ways.
- **Showed:** after the upgrade from 0.7.0, UNDO doubled rows that had been put back or loaded again. A grown file loaded twice if its old job had a relative URL or a manifest, and a gzipped one if its rows had been renumbered. A restored table forgot the old files that it had met. Copies doubled rows that a release before 0.7.0 had copied or restored. And `skip_loaded` refused new files although no old row was left.
- **Cause:** each doubt ended without proof. UNDO looked only for rows with an INSERT's origin, which old ones lack. A pattern was compared as it was typed, and a key was trusted though rows had left it. Renewed marks had no record for a backup to take.
- **Fix:** UNDO of an old job also looks for old rows that the table lacked just after it. A local file is sought under each relative name, and any file under the statement's own URLs. A noted move of keys keeps the doubt. Renewals are records. A copy between two tables from before 0.7.0 needs a key or `reload`. The doubt of a changed old file lasts as long as old rows do.
- **Cost:** a table whose keys 0.7.0 moved needs `reused_names` for new files until `skip_loaded` has met all its old ones. An old file that changed before it was met can come back once no old row is left.
- **Test:** `TestOnlyProofEndsTheDoubtOfAnOldFile`. The copies from before 0.7.0 have no test of their own.
