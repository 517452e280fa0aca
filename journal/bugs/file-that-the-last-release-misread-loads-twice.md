# A file that 0.6 had misread loaded twice

**Found by** a developer (a model), from the missing step of `plan.Rules`.

**Showed** as 2003-04-27 beside 2027-04-03, when an import that makes its key by `NULLIF(@d, '')` under `date_format` was sent before and after the upgrade.

**Cause.** The same statement was taken to give the same keys, so the primary key was trusted to notice.

**Fix.** Cluster version 6 has rules of its own, and a load of 0.6 vouches for its keys only where no fix can have changed them. A job from before `upgrade finish` that fails verification begins again once, since two releases may have made its rows. Repeating 0.6's misreadings until the finish was rejected: it would store wrong values on purpose.

**Cost.** Such a file needs `reload` once.

**Test.** `TestKeysThatTheLastReleaseMayHaveMisreadAreNotTakenForTheSame`, `TestAFileThatTheLastReleaseMayHaveMisreadIsNotLoadedAgain`.
