# Checksums went unused, and optional headers failed jobs

**Found by** a tester (a model), with a relay that changed one word of each download from versitygw, SeaweedFS and a mock.

| Showed | Cause | Fix |
|---|---|---|
| SeaweedFS: damaged uploads in parts loaded, in 18 of 18 cases. versitygw had none. | Its HEAD gives the whole object's size for any part. | Then the sizes come from GetObjectAttributes. A GET of each part tells them too, but would start a second download. |
| A checksum of parts was ignored if the listing lacked its type. | The listing decided whether to ask for the parts. | The first reply does. |
| `Content-MD5` was ignored. | | It stands in for an ETag that is no sum. |
| A 400 for the checksum mode, an upload's sum or its condition failed the job, and so did a 403 for a HEAD without keys. | Only 501 counted as a refusal. | Three codes of 400 count too. `BadDigest` does not, or damaged bytes would be stored unchecked. |
| A cut object with no checksum was asked for whole, to learn that. | | A HEAD asks. |

**Left.** An upload in parts is still unchecked, with no warning, where the store tells no sizes. An ETag that ends in `-1` would need none, but some stores are
said to give that form to objects that they never summed, and their imports would begin to fail. A HEAD that is throttled or cut for 30 s fails the job, since that is no answer.

**Tests** are in `internal/bulk/source/etag_test.go`.
