# A ledger of files, and one check

## The problem

0.7.0 (`40f03082`) promised something about rows, but kept records about jobs and ranges of keys. So every writer had to leave notes: of moved keys, edited columns, emptied tables and repeated loads.
A missing note doubled rows, and a broad one refused honest work. It also knew a file by its stored bytes, so one that had grown or was gzipped again loaded twice, and it fetched each file's head with a request of its own.

The model test in `test/sources/histories_test.go` came first. It runs random histories of 50 steps, with each row's true identity in a column.

| | Histories | With a doubled row | Harmless loads refused |
|---|--:|--:|--:|
| The notes and proofs | 100, of which 5 ended early on a stale RENAME | 3 | 140 of 990 |
| The ledger, from `c7160715` | 200 | 0 | 17 of 2,028 |

Neither omitted a row. The test changed between the two runs only to allow those RENAMEs. The refusals that remain are mostly of another part of a file, where the two loads have no keys to compare.

## What was chosen

Rows remember their origin and first key. The ledger only says which origins are related, and `lineup` looks at the rows. So an undone load need not be forgotten: its marks stop vouching for `skip_loaded`, and still point at rows that a later copy may have brought.
That ended the lists of copies that relied on each other's marks.

| Question | Chosen | Set aside |
|---|---|---|
| One key for each digest, or for each digest and job? | For each digest. New files are one blind commit that fails if a key exists, and the retry that reads it has found the rivals. 0.7.0 read, wrote and read again. | A key for each job needs no rewriting, but always a scan, and a standing import would grow it each night. |
| How does a copy find its origins' files? | Records sorted by origin, read in one scan from the least that it brings. They are also the backup, and marks are made from them. | Scanning the marks, as before, which asked about each job apart. |
| How are marks of an abandoned attempt taken back? | They carry their epoch, and only the job's last counts. | Withdrawing them needs the digests, which are now known only after the files have been read. |
| A loaded name with other bytes | In doubt if a sample of rows overlaps. | Always refusing would force `reload` on every feed that overwrites `latest.csv`, and so end its guard. The price: a file in which every sampled row was corrected passes for new. |
| A touched file under `skip_loaded` | It is read ahead, if its name is known and its size fits. | Loading it and beginning again would encode years of files after one `cp -r`, and fail on those that the table can no longer read. |
| Earlier releases' records | Converted by the table's first job. Tasks hash a file's head as it passes, so an upgraded table reads an object once too. | Converting at the upgrade's finish would hold that up for every table. |

A copy of 2,000 batches took 1.0 s and its backup 0.4 s, against 0.4 s each before the batches. The script's authors had measured 12.3 s and 4.1 s for 0.7.0, on another machine.

## Wrong guesses

- **200 bytes a file.** Its values take 280 before compression, and its four or five keys about 120 more. The first encoding, with CBOR maps, took 416. What the store makes of that was not measured.
- **1,800 lines would go.** The package went from 3,989 to about 3,260, of which 640 read old records. Labels and `skip_loaded` kept most of their cases.
- **Two equal files in one import are always a mistake.** An export of a table with equal rows has equal parts, and so has a log of a few repeated rows. Both are exempt.
- **`omitzero` leaves out an empty struct.** The CBOR library does not for one that is stored as an array. A new field of that kind changed every label's fingerprint, which the test of old folders showed.
- **A marked file may be any older row's.** That is true after a dump. But `mark_loaded` is also the remedy for a renamed file, and would then have stopped the undo of any removal. It now claims no rows if the ledger knows the content.

## What it costs

A repeated night is refused only after it has been read and staged, where 0.7.0 refused it at once in a table with no key. `mark_loaded` reads whole files. The label of a copy is checked by one node, which scans the source if that has changed.
A batch enters its files after it has been encoded, and no longer beside that. Its latency and the main job's CPU were not measured here, since the machine was overloaded.

**Very many small files cost more at first.** One node of 256 MiB loaded 80,000 local files of 20 rows, once with each build, on that machine:

| | CPU, s | Peak memory, MB |
|---|--:|--:|
| 0.7.0 | 24 | 249 |
| With all of the job's records in memory at once | 95 | 402 |
| With them made as they are entered | 93 | 363 |

[What many files cost](what-many-files-cost.md) has the causes and the remedies.
