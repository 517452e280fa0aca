# A damaged object that was uploaded in parts loaded

**Found by** a developer (a model), who looked for siblings of [the damaged download](damaged-download-loads-though-the-store-has-its-checksum.md).

**Showed** as a flipped bit that passed unseen in an object with a composite checksum, which the SDKs give to large files.

**Cause.** The reply does not say where the parts end, so such a checksum was passed over.

**Fix.** Readers ask for the size of the first part, and sum each part. A CRC of CRCs is still linear, so tasks go on sharing a file. Every part's size is confirmed before an object counts as damaged. Uneven parts have [a check of their own](damaged-object-with-only-an-etag-loads.md). GetObjectAttributes would list the parts, but needs another permission.

**Cost.** A request for each task, and one for each part. Such Parquet files are fetched whole, and a file with a composite SHA sum is read by one node.

**Test.** `TestAnUploadInPartsIsCheckedToo`.
