# busy-connection-with-a-variable-starves-large-statements

- **Found by** a tester, which is a model, in its part "review".
- **Showed:** While a connection with a long user variable kept sending small statements, large ones on its node waited without end. No release had it: `60cbd8a` brought it.
- **Cause:** Its variable kept it the oldest holder of memory, and only the oldest may pass half of the budget.
- **Fix:** Between transactions an account goes to the back of the line, and nobody waits for what its variables hold.
- **Cost:** None.
- **Test:** `TestBusyOwnerOfLastingBytesHoldsNobodyUp` in internal/base/memory. Only the script shows that a session calls it.
