# up-right-after-a-kill-says-up-and-starts-nothing

- **Found by** a tester, which is a model, in its review of fixes.
- **Showed:** `up`, run just after `kill -9` of a node, exited 0 and left the node down.
- **Cause:** A killed process holds its pid file's lock until the kernel has freed its memory, which can outlast `up`.
- **Fix:** On Linux, `up` waits for a member that has SIGKILL pending to go, and then starts it.
- **Cost:** None.
- **Test:** `TestMemberThatWasJustKilledIsStartedAgain` in local.
