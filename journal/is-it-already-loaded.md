# Whether an input is already in a table

## The problem

0.5.0 knew a file by its name, size and time, and trusted a unique key to notice the rest. Testers, which are models, doubled a night with `touch`, a link,
another time zone, an UPDATE of keys, a restored dump, a label after a swap and a copy sent twice. Earlier bugs of the kind had each added a case:
displaced jobs, origins of parts, a second save for generated ids, rewritten records. The decision was spread over `job/reload.go`, `bulk/loaded` and the catalog's listings.

## The rule

The burden of proof is turned round. Bytes that were loaded are refused, unless one of three proofs in `loaded/judge.go` shows that no row can be stored twice.

| Option | Outcome |
|---|---|
| Refuse unless the table is empty | Simplest, but it refuses "DELETE the night and load it again", which every release has taken. |
| Keep one key of each file, and look it up | No proof: one row's absence says nothing of the others, and `05/05/2027` has one key under both date orders. |
| **Keep each job's range of primary keys, and a hash of the settings that decide keys** | Both are proofs. Verification already had each file's first and last key, so the special cases for hidden and generated keys went. |

The same bytes under another name may be a renamed night, or an honest repeat. That is refused, and `reload` or `mark_loaded` settles it.
Two exceptions are needed. Files with only a header are alike every night, so the coordinator reads a file's first batch before it refuses it.
The other was missed until an existing test failed: like files in `day=1/` and `day=2/` are different rows, so the folders' values are part of the digest.

An object with no ETag is summed like a local file. To sum only under `skip_loaded` would leave a plain import's objects with no sum to compare.

## The store

0.5.0 packed a job's digests into a few values, found by the range of their names. A search by bytes has no such range: it would read every night's, 3.2 GB
at 80,000 files for 2,500 nights. So each digest has a key of its own, which [that design](listings-and-loaded-files.md) had avoided for its cost.

The catalog had one key for each import, for good. At five batches a second that is a billion in 2,500 days. Now the table names only its last import, and each job writes
into the history that the one before it was published. That write, `Seal`, is the only one that needs the table to itself. Marks of jobs that are still running are left alone, so imports can save side by side.

## What it costs

Each night was 80,000 local files of one row, so nearly all of the work is by the file. A local file has three digests, and an object with an ETag two.
Figures are CPU seconds of three nodes of 2 GiB and a meta, with 12 shards, from one run each. The machine was several times overloaded, so wall times are left out.
Those of 0.5.0 come from two runs, and show the noise.

| | Import, nights 1 to 3 | Night 10 | `skip_loaded` of the same files, nights 1 to 3 | Night 10 |
|---|--:|--:|--:|--:|
| 0.5.0 | 8.0 to 11.6 | | 0.8 to 1.4 | |
| A key for each digest (10c16105) | 22.2 to 26.9 | | 2.6 to 3.6 | |
| Written without being read (787120af) | 20.9 to 22.2 | | 2.8 to 3.4 | |
| The folder kept open while files are summed (f6f2457a) | 13.9 to 14.9 | 25.4 | 2.6 to 3.0 | 8.5 |
| Looked up in order (d2c71683) | 12.7 to 13.4 | 22.1 | 2.2 to 2.9 | 7.1 |
| Looked up by a scan of each shard (c4afd1fc) | 12.6 to 13.2 | 17.9 | 1.9 | 2.5 |

Two guesses were wrong. The largest item in the profile was not the new keys, but resolving each file's path for its sum, which 0.5.0 did too.
So that gain hides a part of what the keys cost. And the cost is not flat. Over 26 nights it was a sawtooth: from 13 s up to 19, then 25 on the thirteenth night,
back to 14, up to 21, then 35 and back to 19. That fits the store's stack of up to sixteen overlapping files, which each written key must search, and its compaction.
The compactions themselves were not observed.

By arithmetic, 2,500 nights of objects leave 400 million keys of about 50 bytes, or 300 MB on each of 64 shards. A night then reads about one block
in each level for each of its 160,000 keys. Nothing beyond 26 nights of this size was run.

An import of one small file took 105 to 118 ms of CPU, against 80 to 89. It has one more commit, the `Seal`, and more reads.
At first it also waited for those while it held the table, which lengthened every queue of batches. They now run beside the load, and the range of keys goes with the publish.
Of 80 labelled batches of 1,000 rows, sent in turn to three clusters, the median took 88.8 ms in 0.5.0, 104.9 before that change and 89.7 after it.

The next gain would be one key for an object instead of two, with its first name inside the mark of its bytes.

## What the first version missed

- A night that came again through a staging table. A copy into a table whose keys would not notice now looks up its source's files too.
- A column that was updated, and only then became a key. The key's columns are now part of the reading.
- A coordinator that was cut off from the other nodes waited for its own replica of the history. It never missed a node, so it never handed over, and two fault seeds failed. A second's wait now makes it check its reach.

- The same bytes under another ETag, as under a KMS key, or moved between a store and a folder. To sum every object would double the reads from the store.
  A sum made while the tasks read comes too late for `skip_loaded`, and a file's pieces are cut differently each time. So where no key would notice, each file's first
  64 KiB are hashed. That proves that two files differ, but not that they are equal, so a match is refused and never skipped. It costs one small read a file.

- A touched file after a restored dump. A time later than the restore passed for proof. Now nothing does until `mark_loaded` has said which files the dump holds.
  To look for each new file's rows in the table instead would scan all of it every night, and would miss rows that were updated.
- An undo of the first of two copies. The second had left out the marks that the first had made. A mark for each copy was tried first, and made the history of a table that is copied to and fro 3.8 times as large.
  So the first copy's record lists the later ones. While one of those stands, its marks count as doubtful: the file is refused, and never skipped. The mark into which a file's oldest loads are folded had the same hole.

## Only the primary key

Testers then found 23 more ways to double or skip a night in 0.6.0. Most broke the proof that some unique key would notice, which each writer and migration had to keep true.

| Option | Outcome |
|---|---|
| Leave a note from REPLACE, corrections and migrations too | Each new feature would have to remember it, and to forget it doubles rows. |
| Refuse unless the table is empty | It refuses a deleted night and a standing `on_duplicate` import. |
| **Trust only the primary key** | A correction keeps it, and no index change touches it. Only UPDATE, a REPLACE by another key, a query's INSERT, a copy and a rewrite can give a row another. |

The Reading now covers all of a key column's definition but for a list of exceptions, so a forgotten field refuses a load. Where the records prove nothing, as for those of 0.5.0,
a job under `on_duplicate` looks up the file's keys in the table.

Three guesses were wrong. A load under an AUTO_INCREMENT key was taken to have a Reading, though only its end shows whether the file gave the ids. A file with a mark under its stamp
was taken for one of 0.6.0's, but 0.5.0 wrote that mark too. And a table's identity was first given by those who create tables, so that TRUNCATE kept it. It is now given where the id is.

## A source that changes

A second copy collides with the first only if the source's rows still give the same keys. One note for "keys were updated" refused everyday pipelines for good, since it had no column and no time.

| Option | Outcome |
|---|---|
| One note for each column, which a copy retires | A transaction that is open across the copy sees the old note and writes none. |
| A note from every writer | The history grows with every UPDATE. |
| The first copy tells the catalog which columns to watch | It has the same race, unless it fails the source's open transactions as a migration does. |
| **A note from each of a column's first 256 writers, which copies count** | It is bounded, and needs no order between writers and copies. A running job's note is left out of the count. |

Transactions record only the columns of unique keys, or all of a table with no key. To record the rest would send every UPDATE to one more shard.
Staging tables often have their keys cleaned each night, so a count is not enough: a source that was emptied in between passes whatever was changed.

One guess was wrong. Jobs from a query were taken to record every column, but they went through the transactions' code. A test that runs each case in all three ways of writing showed it.

## What is left

- If an accepted loss takes a job's `Seal`, the job before it no longer counts either. Its files are then treated as after a restore.
