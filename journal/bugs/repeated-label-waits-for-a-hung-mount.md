# A repeated label waits for a hung mount

**Found by** a developer, a model, by reading the code.

**Showed** The statement did not end while the mount hung.

**Cause** It listed and summed its files without the watchdog that a job has.

**Fix** It has the same one, and gets 1297 after 10 s of silence.

**Cost** None.

**Test** `TestARepeatedLabelDoesNotWaitForAHungMount`.
