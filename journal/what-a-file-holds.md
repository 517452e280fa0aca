# Knowing a file by what it holds

## The problem

0.7.0 knew an object by its ETag, and by a hash of its first 64 KiB, which it fetched apart. A local file was read once
more for a sum. That cost a fleet's night 26 s against 17, and still missed a file that was compressed again, had grown, or
had another ETag. The task that parses a file has all its bytes anyway, so it should be the one to tell.

## Options

| Digest | Why not, or why |
|---|---|
| XXH3 of 4 MiB blocks, as 0.7.0's `Sum` | Pieces end at rows, not at blocks, so two tasks would each need the other's bytes. |
| The verification's digest of the rows | Free, but it includes generated ids, defaults such as NOW(), and the WHERE. The same file gives another each time. |
| A sum of hashes of the lines | Independent of cuts and of order, but a hash for each row is, by estimate, 1% of the night's CPU. |
| **CRC-64 and CRC-32C of the bytes** | Chosen. Neighbours' CRCs can be joined, and both run at memory speed. 64 bits alone would give a billion files of one size a collision with a chance of 3%. |

Only the chosen one was built. Compressed text is summed after decompression, and Avro by its schema and expanded blocks,
since each Avro file has a random marker. Parquet is summed as stored: a task never decompresses the columns that it leaves
out. So a Parquet file that is written again with another codec is a new file, unless it keeps its name.

## A name with other bytes

A digest says only that a file differs. `scans.csv` may have grown, or may be the next day's file, and the first must be
refused while the second loads. So each file keeps a sample of 16 row hashes: four from each end, and the eight least.
An end survives appending, prepending and truncation, and the least survive sorting and correction. The least need a hash of
every row, so they are taken only where the table generates keys. Elsewhere the primary key notices a repeated row.

Hashing every row costs about 80 ns a row of plain CSV: its read took 130 to 161 ns against 50 to 79, in four alternating runs on an
overloaded machine. Hashing row by row, as at first, took 141 to 214.

My first plan was the first rows alone. An export that puts its newest rows first defeats that.

The sample can miss: a small file that reappears in the middle of a far larger one under its own name.
So it only ever says yes. [The name itself](names-in-doubt.md) now keeps the doubt.

## Checksums

A mismatch of an ETag used to need a witness: a second download, or an earlier match in that bucket. A node that had neither
loaded damaged bytes. Now the mismatch fails the import, and `opaque_etag_buckets` names the stores whose ETags only look like
sums. It lists buckets and is no single switch, since one odd partner should not turn the check off for the night.

The byte order of the three XXHASH checksums was compared with the test vectors of Amazon's aws-checksums library. No store that
has them was tried.

Left: a file that is cut, or is Parquet, and has only an MD5 ETag is still downloaded once more, since MD5 cannot be joined.
