# AWS's SDK in place of minio-go

minio-go's credential chain ignored a profile's `role_arn`, endpoint and region, split `credential_process` at spaces, ran it
with no time limit, and dropped every error. So credentials had to come from AWS's SDK. The open question was its S3 client.

Processor time with canned replies and no socket, one core, three runs (the benchmark is in d2185c4f):

| | minio-go 7.4.1 | SDK, s3 1.119.8 |
|---|--:|--:|
| One read | 36 to 40 µs | 88 to 94 µs |
| A page of 1,000 keys | 17 ms | 2.8 to 3.2 ms |

A night's file has 18,750 rows, which cost at least 8 ms, so 50 µs more is under 1%. minio-go's pages were so slow that we had
a parser of our own in front of it. The SDK replaced that parser, the second signer that corrected the clock, and the
removal of `Expires` headers. It also addresses directory buckets. Keeping both clients was not built.

What the SDK does not do, and what stays here:

- It reads a profile once, and a `credential_process` whose child keeps the pipe open outlives its timeout, with all later
  requests waiting behind it. `keyring` takes a new provider after any failure, and after a 403 for keys that name no expiry.
- A helper's garbled output is quoted in the SDK's error, keys included. That text is never passed on.
- It makes its STS client before it reads `AWS_ENDPOINT_URL`, so a role was asked for at Amazon whatever the endpoint. We had
  assumed otherwise, and a test against a mock found it. `tokenService` applies the endpoint.
- Its checksum covers one reply. A download that resumes, or a file that several nodes read, needs its own: see
  [unchecked downloads](bugs/files-load-other-rows-than-their-store-holds.md).

A silent connection is cut after 15 s, and the next try gets 30 s. Giving the first try 30 s would leave no time for a second
on a dead connection before the job counts as stalled.
