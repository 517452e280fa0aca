# An error with status 200 ended a listing

**Found by** a tester (a model), part "files".

**Showed.** A later page had status 200 and an `<Error>` or HTML body. The import loaded 1,000 of 1,500 files, and succeeded.

**Cause.** The S3 client decodes any XML as a listing, which is then empty and not truncated.

**Fix.** A page must say whether it is truncated, or be a `ListBucketResult` with no next token. Anything else is tried again, like a 500.
Demanding `IsTruncated` always was tried first, and would have shut out stores that omit it when it is false.

**Cost.** What is left of a page after its entries are taken is parsed twice.

**Test.** `TestAListingEndsOnlyWhereTheStoreSaysSo`.
