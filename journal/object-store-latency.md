# Hiding an object store's latency

S3 takes about 50 ms to start any reply, lists 1,000 keys a request, and names the next page only in the previous one.
A small file takes about a millisecond to parse, so a reader that waits for each file is idle nearly all the time.

`BenchmarkLatency` at 8fa0d9f, three nodes and versitygw on one busy machine. The first column is one run with
`maxListers` and `maxPrefetch` set to 1; the second is three runs.

| With 50 ms added | One request at a time | As built |
|---|---|---|
| Listing 80,000 keys | 13.8 s | 1.7 to 2.0 s |
| Reading those files | 50.7 s | 4.0 to 8.0 s |
| Whole import of 5,000 files, against no latency | 2.4 times | 1.38 times |

**Reads.** A reader sends the requests for up to 64 following files, and leaves their bodies in the sockets until it
gets there. Downloading them into memory would hide the same latency, but 64 readers with 64 files each don't fit a
200 MiB node. A node has at most 512 such requests waiting. If the server drops one meanwhile, the ordinary resume
handles it.

**Listing.** Listing folders in parallel does nothing for the usual export, which is one flat folder. So after a full
page the lister guesses where later pages end, and lists the ranges between the guesses together. The ranges tile the key
space, so a bad guess costs one request. A guess keeps the last key's suffix (`part-000999.csv` gives `part-001999.csv`),
which lands on whole pages for numbered files: importing 80,000 took 92 requests besides the 80,000 reads, a cancelled
first try included. The first version only counted up the character before the one that varied, and so listed unpadded
numbers (`é 1`, `é 2`, ...) one page at a time; a test caught that.

What is left is a few round trips for each job, which is why the ratio is worst for imports that take half a second.

**Versions.** `If-Match` alone would not do: some servers ignore it, and versitygw has no ETag for a file that was
put straight on its disk. Every reply's ETag (or time) and total size are compared with the listing too.
