# crash-exits-with-status-that-units-do-not-restart

- **Found by** a tester, which is a model, in its part "history".
- **Showed:** A panic exits with 2, which the units take for a wrong flag and never restart.
- **Cause:** Go's default for a crash is the manual's code for usage.
- **Fix:** A member crashes by SIGABRT, so units that are already installed restart it too. The shipped units forbid core files.
- **Cost:** A crash prints every goroutine.
- **Test:** `TestCrashDoesNotExitAsAWrongFlagDoes` in test/ops.
