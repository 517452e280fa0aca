# Backup, restore and export

A dump restored at 14,500 rows a second, and forgot accounts, labels and loaded files.

## Choices

**Rows from a snapshot, not the stores' files.** Collection edits runs and each replica merges alone, so no file is a fixed thing to copy.
A shard's task scans batches and packs them as pages again. Copying untouched pages as they are was not built: the rows' digest needs them
unpacked anyway, and the whole backup already costs a quarter of an import. Each file is then read back from the store and decoded.

**A restore is a parent job with one import for each table.** One job that claimed many tables would have changed the claim, the outcome of
loads and the workers' sessions. The parts need none of that. Their tables lie in a database whose name no statement can create, and one write names them all.
The write that ends a failed restore cancels its parts and drops their tables, so no sweep is needed.

**A manifest's name has a random token.** A conditional write of `backup-3.json` alone would let one backup replace another on a store that ignores
`If-None-Match`. The condition guards only the id. The first test of eight commits at once found that a reader could meet another's claim while it was being written.

**An export's names are fixed.** Names for each attempt, as a backup has, would leave a lost attempt's rows for `*` to load. So a file ends after a
count of bytes that depends only on its rows, and a second attempt replaces it with the same rows.

**An import knows an export by its files' names.** CSV cannot say that `\x00` is a byte, or that a line of commas is a row. A spelling that needed no such
knowledge would have been raw bytes and `\N`, which other readers don't take by default.

## Cost

`test/backup/time.sh 6000000 --memory 512MiB`: three nodes, a local folder, ten cores of a machine with a load of about 100. So judge by CPU time. Three runs, with DuckDB's sums of each export equal to the table's.

| | CPU s | Seconds | Written |
|---|--:|--:|--:|
| Import | 12.2 to 13.7 | 2.3 to 3.3 | |
| Its third index | 3.5 to 3.9 | 0.6 to 1.0 | |
| Backup | 3.1 to 3.4 | 0.8 to 1.1 | 153 MiB |
| Restore, with all three indexes | 12.0 to 13.3 | 2.5 to 3.0 | |
| Export as CSV | 7.0 to 7.2 | 1.5 to 1.7 | 728 MiB |
| As JSON Lines | 10.0 to 10.4 | 3.0 to 3.3 | 1.6 GiB |
| As Parquet | 13.5 to 15.0 | 2.8 to 3.4 | 330 MiB |

No member passed 456 MiB. Parquet misses the goal of an import's time by a tenth. Its rows go value by value through the library.

Rows of 14 MB first took a restore to 1.6 GiB on a node of 700 MiB, since every task decoded one at once. A part now records its largest page, and
such parts take turns at the readers' memory: 640 MiB.

## What an incremental backup needs

The contents have the cluster, the snapshot and each table's id and last load, so `Snapshot.Sees` can tell which versions a backup holds. Still to do:
a pin that outlasts its job, a scan of the versions between two snapshots with their deletions, and a restore that merges each shard's chain before it gives hidden keys new values.
Such a backup must have format 2, so that this release refuses to restore it or to drop what it needs.
