# A night that was renumbered before it had a key loads twice

**Found by** a tester, which was a model, on real processes.

**Showed.** An UPDATE changed all ids of a table with no key, and a query rebuilt it with those as its primary key. Its file then loads again. One row with its old id is enough to refuse it.

**Cause.** A table notes that it was renumbered only if its primary key changes, so the query seems to keep the keys that the file gave.

**Fix.** None yet, and none was built. A table would have to note which columns were ever updated.
To doubt each rebuild that adds a key would make every deleted night of such a table need `reload`.

**Test.** `TestRepeatsThatTheGuardStillMisses`, expected to fail.
