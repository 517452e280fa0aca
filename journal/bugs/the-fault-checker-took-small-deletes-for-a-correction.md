# The fault checker took small DELETEs for a correction

**Found by** a tester (a model), part "flaky".

**Showed** at seed 60 of `TestFaultsThatOnceBrokeAPromise`, as a job that "succeeded in what another had done". No row was wrong.

**Cause.** It took every DELETE job without "customer" in its condition for the one correction.

**Fix.** Since e9f68efa it knows the corrections by their whole condition, and allows as many other such jobs as DELETEs were sent. A tester (a model) judged that as strict for data and corrections. It noted that a small DELETE which ran twice could hide in that count.

**Test.** That seed.
