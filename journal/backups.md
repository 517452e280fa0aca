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

## The first cost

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

No member passed 456 MiB. Parquet missed the goal of an import's time by a tenth.

Rows of 14 MB first took a restore to 1.6 GiB on a node of 700 MiB, since every task decoded one at once. A part now records its largest page, and
such parts take turns at the readers' memory: 640 MiB.

## Exporting by column: `76f50520`

The guess was that Parquet was slow only because its rows went value by value through the library. But a third of the
profile was the library's Snappy, which looks hard for matches. Writing whole columns, with the fast encoder, took 3
million rows on one node from 4.2 CPU seconds to between 1.7 and 1.9. The files grew from 165 to 190 MiB. JSON Lines
went from between 2.8 and 3.1 to between 2.6 and 2.7, which is as much as the import.

## Incremental backups: `2a6f4d83`

**A change is a version that the last backup's snapshot does not see.** "Newer than its timestamp" would miss an import
that was claimed before that backup and published after it. A scan skips the runs and the blocks whose versions are all
old, so it costs what has changed.

**The catalog remembers the last backup for 50 hours.** That keeps the deletions which the next one must write. Two
daily backups fit into that time, and a forgotten folder does not hold the disks for good.

**A restore merges each range of a shard's chain**, eight files at a time, so its memory does not grow with the chain.
Replaying each backup as a correction was rejected without being built, since it would build the indexes for each.

The first version wrote a table's labels and loaded files whole after any load. Those grow with every night, so
`9753d74b` writes only the new ones.

That change lost rows. It asked the workers about the table before the backup had saved its snapshot, and a worker keeps
the first definition that a job sends. A successor then took a later snapshot, and the workers left out the loads in
between. The seeded test of chains missed it. The checker of promises met it in three runs of four. Since `7c004974` a
worker's session goes by the whole definition.

## Twenty million rows

`FORMATS="csv parquet" test/backup/time.sh 20000000 --memory 512MiB` at `7c004974` gave [the manual's table](measurements-0.6.md#backups-and-exports).
On 32 idle cores at `52051434`, one run took 2.48 s for the import, 0.67 for its third index, 0.79 for the backup and
1.56 for CSV. It was cut off before the restore. A run of 200 million rows there ended before its import did, for a
cause that was not found. So that size is not measured.

## A hundred nights

`test/backup/nights.sh`, one run each. The larger ran on 32 idle cores at `52051434`, and was cut off before its undo.
The smaller ran at `7c004974` with `--memory 512MiB`, on eight cores of a machine with a load of 60 to 150.

| | Nights of 200,000 rows: CPU s | Written | Nights of a million: CPU s | Seconds | Written |
|---|--:|--:|--:|--:|--:|
| Full backup of 99 nights | 10.9 | 503 MiB | 38.7 | 2.70 | 2.45 GiB |
| Incremental, of nothing | 0.18 | 20 KiB | | 0.13 | 20 KiB |
| Of 990 scattered rows | 0.43 | 220 KiB | | 0.14 | 220 KiB |
| Import of the last night | 3.1 | | 3.99 | 0.34 | |
| Incremental, of that night | 0.61 | 5.2 MiB | 1.48 | 0.40 | 27 MiB |
| Undo of that import | 3.1 | | | | |
| DELETE of the first night | 2.3 | | | | |
| Undo of that DELETE | 17.4 | | | | |
| Restore of the full backup | 38.6 | | | | |
| Restore of the chain | 37.1 | | | | |

Undoing an import costs as much as the import. Undoing a DELETE cost over five times as much, for [a lookup of each key](union-filters.md#a-night-that-was-deleted).

## 200 million rows

One run of `time.sh` at 1aa04526, with nodes of 2 GiB on 32 cores. The import spilled, and took 83 s and 905 CPU s. The full backup took 4.5 s and 68 CPU s, and wrote 5.0 GiB.
A limit of 200 s on the whole script cut off the Parquet export, so neither that nor the restore was timed.

Two later runs had 32 idle cores and nodes of 4 GiB. The first, at 38944304, met a disk that had slowed, and a time limit cut off its restore. The second, at af58aeb0, kept every folder in memory.

| s (CPU s) | On the disk | In memory |
|---|--:|--:|
| Import; third index | 133 (1,292); 13.6 (107) | 18.8 (504); 2.8 (76) |
| Backup | 5.6 (73) | 3.1 (59) |
| Export as CSV; as Parquet | 43.6 (177); 11.0 (155) | |
| Restore | Unfinished | 24.2 (629) |

So a restore takes 1.12 times the import and its index, against a goal of 1. Its sums and CHECK TABLE passed, and no member passed 3,597 MiB.
