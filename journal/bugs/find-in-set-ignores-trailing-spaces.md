# find-in-set-ignores-trailing-spaces

- **Found by** comparing generated statements on utf8mb3 columns with MySQL 8.4.
- **Showed:** `FIND_IN_SET('E ', 'a,e')` gave 2 under a collation that pads, such as `utf8mb4_general_ci`. MySQL gives 0.
- **Cause:** It compared elements as `=` does.
- **Fix:** Both texts get a comma before they are compared, so their spaces no longer end them.
- **Cost:** A stored generated column that met such a text keeps the old value until its row is written again.
- **Test:** `narrow-character-sets.txt` in test/sql.
