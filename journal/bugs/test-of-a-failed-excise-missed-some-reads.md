# A test of failed reads now and then missed those that it was for

**Found by:** a run of CI.

**Showed:** `TestAnExciseWhoseReadFailsOnceDropsNothing` said that its known bug no longer shows, in 19 of 480 runs on two busy cores.

**Cause:** It fails the nth read, for each n. Pebble's compactions and statistics read too, and change what the excise has to read, so the count could skip the reads that end the process.

**Wrong guess:** Counting only the excise's own reads made it worse: about a fifth of the runs failed.

**Fix:** The two passes stay as they were. Two more run without that background work. No run of 480 failed.

**Test:** That one.
