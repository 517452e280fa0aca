# AWS's SDK in place of minio-go

minio-go's credential chain ignored a profile's `role_arn`, endpoint and region, split `credential_process` at spaces, ran it
with no time limit, and dropped every error. So credentials had to come from AWS's SDK. The open question was its S3 client.

Processor time with canned replies and no socket, one core, three runs (the benchmark is in d2185c4f):

| | minio-go 7.4.1 | SDK, s3 1.119.8 |
|---|--:|--:|
| One read | 36 to 40 µs | 88 to 94 µs |
| A page of 1,000 keys | 17 ms | 2.8 to 3.2 ms |

So we chose the SDK, taking 50 µs more for each file to be harmless. minio-go's pages were so slow that we had
a parser of our own in front of it. The SDK replaced that parser, the second signer that corrected the clock, and the
removal of `Expires` headers. It also addresses directory buckets. Keeping both clients was not built.

That benchmark misled us. It made all requests on one goroutine, but an import sends each from a new one, whose stack must first grow to hold the
SDK's layers. Growing it was 29% of a profile. Now the SDK's client makes a bucket's first read, and later ones copy its address and use only its signer (`get.go`).
A refusal that may be about the region, the clock or the keys goes back to the client. Unsigned reads and those of directory buckets always use the client.

| A node's CPU for each of 20,000 one-row files, from a mock on loopback; three imports | µs |
|---|--:|
| 0.5.0, with minio-go | 182 to 194 |
| The SDK's client for every read (9c59cb3e) | 477 to 518 |
| Direct reads | 195 to 201 |

Long-lived goroutines would have saved only the 29%, and were not built.

What the SDK does not do, and what stays here:

- It reads a profile once, and a `credential_process` whose child keeps the pipe open outlives its timeout, with all later
  requests waiting behind it. `keyring` takes a new provider after any failure, and after a 403 for keys that name no expiry.
- Its signer keeps a derived key under the key's id, so a new secret under an old id would fail until midnight. Each secret gets its own signers.
- A helper's garbled output is quoted in the SDK's error, keys included. That text is never passed on.
- It makes its STS client before it reads `AWS_ENDPOINT_URL`, so a role was asked for at Amazon whatever the endpoint. We had
  assumed otherwise, and a test against a mock found it. `tokenService` applies the endpoint.
- Its checksum covers one reply. A download that resumes, or a file that several nodes read, needs its own: see
  [unchecked downloads](bugs/files-load-other-rows-than-their-store-holds.md).

A silent connection is cut after 15 s, and the next try gets 30 s. Giving the first try 30 s would leave no time for a second
on a dead connection before the job counts as stalled.
