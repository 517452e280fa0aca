# Drained nodes still held a job's only files

**Found by:** a tester (a model), part "operator".

**Showed:** `drain` called them empty, and a running `import --local` failed once they were off.

**Cause:** Only replicas counted.

**Fix:** A node is drained only once it holds no client's file. A draining node is the last choice for a second copy.

**Cost:** `drain` waits for such jobs.

**Test:** `TestANodeIsNotDrainedWhileItHoldsAJobsFile`.
