# Complete listings, and files that are loaded once

## Listing

0.3.0 guessed keys further on and listed the ranges between them at once. A range ended at the first key above its bound,
which is right only in byte order. SeaweedFS walks folders, so it gives `hub2/` before `hub2-z/`, and an import succeeded with 1,000 of 1,500 files.

| Option | Why not |
|---|---|
| Page after page, always | 80 pages at 200 ms are 16 s. It is now the fallback. |
| Walk folders with a delimiter | Safe, but a request for each folder. |
| Keep the ranges, and fall back on seeing disorder | A range can stop inside a run of 1,000 sorted keys, and no page ever shows the disorder. |
| Split by prefix | Independent of order, but only if every next character is known. |

These were weighed, not built. What was built: a segment stops only when its page holds the next segment's first key, or ends on its guess. Any
disorder, or a refused `start-after`, falls back to the store's own pages. That still leaves a store that walks folders but applies `start-after` by bytes, and so hides keys from
a segment that looks sorted. So a guess inside a folder is used only if one more request shows no sibling such as `hub2-z` beside `hub2`.

No parallel listing can be proved on a store whose order is arbitrary and yet sorted in every page that is read. None is known.

80,000 keys at 200 ms a page take 0.9 s when numbered, 1.6 s in 400 folders, 2.2 s when random and 2.6 s as unpadded numbers, with 83 to 160 requests.

## Loaded files

This was the design up to 0.5.0. [Its successor](is-it-already-loaded.md) finds bytes under any name.

The catalog kept one hash for each job's whole listing, so `a.csv` and then `*.csv` doubled the first file.

A key for each file would be 80,000 locks and versions on three replicas every night. A job writes one record instead, of 16 bytes a file,
in its table's key range, by an ordinary transaction that runs while it encodes. That gives replication, DROP and TRUNCATE with no new code. The catalog's
hash stays, and now says that the record's job was published. Eight bytes a file were rejected: a false match under `skip_loaded` loses rows.

Records are found by the range of their names, so dated folders read no earlier night. Random names in one folder read all of them: 470 MB after a year of 80,000 a night.

DELETE leaves the records. Nothing says which files a deleted row came from, and forgetting all would let `skip_loaded` bring back what retention had removed.

Two things were missed at first. The record's reads and writes counted as statements, which makes bulk work give way for a second. And
files left out at the listing stayed out when a swap or a TRUNCATE gave the name to another table; such a job now lists again.
