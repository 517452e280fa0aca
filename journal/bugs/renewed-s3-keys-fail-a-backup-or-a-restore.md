# Renewed S3 keys failed a backup or a restore

**Found by:** a tester (a model), part "review".

**Showed:** A job failed with 400 when its keys expired, though their file had new ones.

**Cause:** Expiry was known by the reply's body, and the refusal of a HEAD has none.

**Fix:** A bare refusal of a HEAD also has the keys read again.

**Cost:** None.

**Test:** `TestARefusedHeadRenewsTheKeys`.
