# A namesake read another account's bad rows

**Found by** a tester (a model), part "leads". Script: `namesake-reads-anothers-bad-rows`.

**Showed.** An account with no privileges saw and cancelled the jobs of one with its name at another host, or of a dropped one.

**Cause.** A job kept only the user's name.

**Fix.** A job keeps the host and the account's id too, and `Caller.Owns` compares all three. Of a job from 0.4.0 only the name is known.

**Test.** `TestJobsAreHiddenFromNamesakes`.
