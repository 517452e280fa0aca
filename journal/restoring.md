# Telling a restore from other writes

**Problem.** The only backup is mysqldump's text, and the server has no say in how that is cut. One INSERT of 1 MB can have 50,000 rows with seven entries each,
or 70 MB of index keys. Replicas hold a transaction in memory, so no such INSERT can be one transaction on every node.

| Option | Why not |
|---|---|
| `--net-buffer-length` in the manual | Dumps that exist have none, and nobody learns that before the restore. |
| A more compact write buffer | It would move the limit, and leave that of 64 MiB. Not built. |
| Running the INSERT as a job | It is atomic, but every value would pass through a file format and an import's stricter rules. Not built. |
| Raising `max_allowed_packet` to twice a row | Drivers fill their batches to it, with short values that take 100 times their length. |
| Refusing long rows at import on all nodes | 0.4.0's manual promises 16 MiB rows on 256 MiB nodes. |

**Chosen.** A session *restores* while `@OLD_TIME_ZONE` is set and `unique_checks` is 0, as between the first and last lines of MySQL's and MariaDB's dumps.
There an autocommit INSERT of constants that was refused for its size is cut into eight, again if need be. A restore was never atomic, and where one INSERT ends is
an accident of the line length, so this gives what a dump with shorter lines would. No statement that used to succeed is cut.

The same mark lets a statement be as long as the longest row's text, and takes back rows that a CHECK would judge otherwise than when they were stored.

**Left.** A dump that is restored inside a transaction, as `--no-autocommit` and myloader do, is not cut.
