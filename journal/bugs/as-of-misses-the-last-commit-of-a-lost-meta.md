# AS OF missed the last commit of a lost meta

**Found by:** a tester (a model), part "history".

**Showed:** After the elected meta fell silent, AS OF a time after a confirmed UPDATE gave the row from before it, with no error.

**Cause:** The catalog said that nothing had followed the last saved moment, and a commit was confirmed before that was taken back. A successor also assumed that a busy term had confirmed nothing later than 2 s after its last save, which nothing enforced.

**Fix:** A commit or a change of a table is confirmed only once the catalog has its time, or says that times around it may be lost.

**Cost:** The first commit after a quiet second waits for one write of the catalog. Commits also wait once the catalog has taken no write for 10 s.

**Test:** `TestACommitIsConfirmedOnlyOnceASuccessorWouldAllowForIt`.
