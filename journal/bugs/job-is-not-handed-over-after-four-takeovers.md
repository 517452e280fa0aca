# job-is-not-handed-over-after-four-takeovers

- **Found by** a tester, which is a model, in its part "leads".
- **Showed:** After four takeovers, a coordinator that was cut off kept the job and failed it.
- **Cause:** Handovers were limited by the epoch, which every takeover raises.
- **Fix:** The limit counts handovers since the last progress. So does that of a silent listing.
- **Cost:** One optional field in the catalog.
- **Test:** `TestJobIsHandedOverAfterManyTakeovers` in test/faults.
