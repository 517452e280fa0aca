# upgrade-test-fails-a-day-after-its-recording

- **Found by** a developer, which is a model, in a run of test/upgrade.
- **Showed:** from 24 hours after the archive of 60131d5 was recorded, its two queued jobs failed with 1205 in every run.
- **Cause:** the test's. A job's `lock_wait_timeout` counts from when it joined the queue, also while the cluster is down, and theirs was the default of a day.
- **Fix:** in that test, the hook `archived-queue` forgives the age of the archive beyond 23 hours. A stored time that was lost, or a timeout that is read as a shorter one, fails it. The first fix added a century, and so missed the second.
- **Test:** `TestEarlierReleasesOpenWhole`.
