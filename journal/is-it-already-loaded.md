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
