# A slow coordinator makes its job late

**Found by** a tester (a model), and by fault seed 33 on an overloaded machine. Script: `slow-coordinator-makes-job-late`.

**Showed.** In seed 33 a job took 57 s. Its node judged its link slow after 7 s and handed over a waiting job 5 s later, but the running one only after 55 s.

**Cause.** Inferred, not proved: the handover waited for the running step to end, and some catalog writes cannot be interrupted.

**Open.** The handover now starts at once, beside the step, which the epoch fences. No test fails without that every time, so the bug stays among the known issues.
A coordinator that is starved of CPU still keeps its job.

**Test.** Seed 33 in `TestFaultsThatOnceBrokeAPromise`, which shows it only now and then.
