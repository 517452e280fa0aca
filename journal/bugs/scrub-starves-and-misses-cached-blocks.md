# The scrub never runs while jobs keep coming, and misses cached blocks

- **Found by** a model that listed the known bugs from the manual and the journal.
- **Showed:** only in the manual, as two caveats.
- **Cause:** A pass waited for an empty queue without limit, and read files through the page cache.
- **Fix:** A pass gives way for six hours in all. A copy is still confirmed only after the jobs that ran when it was looked at. Each file is evicted before it is read.
- **Cost:** On a cluster that is never idle, the scrub takes 16 MiB/s beside the jobs. A file is cold for the seconds that the scrub takes to read it.
- **Test:** `TestTheScrubDoesNotWaitForJobsWithoutEnd` in test/replication; `TestScrubFindsDamageUnderACachedBlock` in test/disks.
