# s3-import-cannot-use-a-roles-credentials

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** With keys from a machine's or container's role, no S3 import could list its files. No release had it: `081b043` brought it.
- **Cause:** The S3 client asks a role for keys through the listing's transport, which refused every reply that was no listing.
- **Fix:** It judges only the replies to a listing's own request.
- **Cost:** None.
- **Test:** `TestListingGetsItsKeysFromARole` in internal/bulk/source.
