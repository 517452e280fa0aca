# Correcting some columns

## Problem

`on_duplicate = 'replace'` replaces whole rows. So a file of ids and charges was refused for the NOT NULL columns that it lacked, or it reset the others to their defaults.
`'update'` (`4472062f`) must keep those, and lose no write to them.

## Where the rows meet

Only the chosen options here were built, so the others have no figures.

| Option | Why not, or why |
|---|---|
| Load a hidden table, and run an UPDATE with a join and an INSERT | Two jobs, so readers could see half. Every row passes through one node, and a JSON object's members are lost. |
| Merge in the draft's builder, as `'replace'` inherits origins, and keep its files | Writers may change the stored rows until the draft is staged. Any write to any column would have the shard written again, so both paths are needed, and every row is looked up twice. |
| **Stage the partial rows as the draft, and merge in the last pass** | The shard guards the keys by then, so one lookup is final. The draft is narrow. The pass already had deletions, unique entries and takeover. |

Each row of the draft says which columns it lacks, since two files or two JSON objects may differ. The hidden ticket or first key could have held that, but the comparison of rows reads those from the draft.
So the draft has a table of its own, with three more columns and no index. The other two are the row's piece and line. A row that proves bad only once merged then has its file and line, and counts towards `max_bad_rows`.

The merged rows are made from decoded values, which constraints and generated columns need. For verification they are put together a second time from the two sides' bytes, and the files must have that digest.

## Whose row it is

The first design gave an updated row the import's ticket, as `'replace'` does. That loses writes. An UPDATE of another column that was sent earlier, and has waited for the import's keys, takes the row for a later import's and passes it over.
The mutation `no-kept-ticket` shows it. Likewise the earlier of two files for different columns would be left out, if the later were quicker.

So an updated row keeps its ticket, and the import waits for all earlier jobs that change rows, backfills included. An earlier batch with `on_duplicate` that has no record is refused, as it is for an UPDATE job.
The price is that such imports run one at a time on a table, and join no tick. A pipeline loaded 150 one-row files in about 10 s, on three nodes of a busy machine.

An earlier DELETE with no ticket thus sees half of such an import: the updated rows, but not the inserted ones. If it judges each row by itself, it takes only rows that it would take if it came second.
With a subquery on its own table that fails: a DELETE of orphans took a row to which the import had just given a new parent. So the table keeps its latest such ticket, and a statement that is older gets 1213 if it must run again (`no-refusal-of-half-an-import`).

## Result

Three nodes on a quiet machine of 32 cores, 5 million shipments, local CSV files. `'replace'` gets whole rows, and `'update'` ids and charges. Three runs by turns, each on a new cluster, with three small imports and then the large one.
The charges were the stored ones, which neither option makes use of. Sums and CHECK TABLE agreed afterwards.

| Rows | `'replace'`, s | `'update'`, s | `'replace'`, CPU s | `'update'`, CPU s |
|--:|--:|--:|--:|--:|
| 2,101 | 0.33 to 0.43 | 0.29 to 0.44 | 2.2 to 3.7 | 2.0 to 2.5 |
| 5,000,000 | 4.46, 3.62, 3.18 | 2.51, 2.64, 2.44 | 92, 77, 68 | 50, 51, 45 |

In a profile of 2 million rows, the lookups took two thirds of the time of `'replace'`, which makes each twice, and 42% of that of `'update'`. Where a file has most of a table's keys, a scan beside it should be quicker for both. That was not built.

## What went wrong

- The comparison of rows runs under a recipe that has only the table. It read the draft with the table's own layout, and the second copy from one table failed as corrupt.
- A pipeline reads a file for its keys, to learn which files must take turns. It worked out generated columns for the partial rows, so it could stop early and miss keys (`e094be57`). The first test of that passed without the fix, since files mostly arrive in order anyway.
- `SET charge = charge * 2` would have read the default of a column that the file lacks, where its writer means the stored value. That is now a bad row.
