# Checking an MD5 ETag

## The problem

An object whose only checksum is its ETag cost twice over. A large one was cut among tasks, and then downloaded again by the first, since MD5 has no shares.
Parquet came three to four times: its ranges, the same again to compare them, and the whole. And MD5 took 176 ns a row, as much as downloading, splitting and converting together.

## Once

| The object | Now | Why |
|---|---|---|
| Text or Avro, uploaded in parts of whole MiB | Cut at its parts. Each task sums its own, and the coordinator sums the sums (6ddbd077). | The size and the count in the ETag mostly leave one part size, so the cut takes no request. The first task asks the store, and falls back to a second download if the guess was wrong. |
| Any other, up to 256 MiB | One task (ec0ea33d) | The second download was a single stream too. One core parses at most about three times slower than it sums. |
| Parquet among those | One download from end to end, a row group in memory at a time | The footer is fetched first, and compared when the download reaches it. Up to 4 MiB it is not fetched apart. |
| Any other | Still downloaded twice | One core would take minutes for what a cluster does in seconds. |

So a lone file of up to 256 MiB in one part is slower than it was on a machine with many idle cores. A file under a KMS key pays that too, since a listing does not show that its ETag is no sum.
Passing MD5's state from task to task was not built: each task would hold its bytes until the one before it had finished.

Parquet with small row groups was fetched three times under any checksum, because each block of 1 MiB began inside the last. Blocks now keep what they share.

## Together

One step of MD5 waits for the last, so only several texts at once go faster. MinIO's md5-simd takes them from goroutines that write at the same time, and a task reads its files in turn.
So a task copies each file, up to 32 MiB in all, and `md5lanes` takes sixteen at a time with AVX-512 (ec0ea33d). The task settles them before it reports, also before it reports a bad row.

`BenchmarkTask`, with sizes spread over a factor of 128, in one run on a busy machine:

| Files in a task | 1 | 3 | 6 | 12 | 50 |
|---|---|---|---|---|---|
| ns a byte | 1.78 | 1.38 | 1.05 | 0.79 | 0.30 |

I had expected a sixteenth. But a task's largest file runs on alone, so the gain depends on how many files it has, and one large file gains nothing. Without AVX-512 nothing is copied.
Sharing the lanes among a node's tasks would hold their results back, and was not tried.
