# busy-connection-with-a-variable-starves-large-statements

- **Found by** a tester, which is a model, in its part "review".
- **Showed:** While a connection with a long user variable kept sending small statements, large ones on its node waited without end. No release had it: `60cbd8a` brought it.
- **Cause:** Its variable kept it the oldest holder of memory, and only the oldest may pass half of the budget.
- **Fix:** An account that is left with only its variables goes to the back of the line, and nobody waits for those. A first version did so before the statement's tree was given back, and so refused long statements.
- **Cost:** None.
- **Test:** `TestBusyOwnerOfLastingBytesHoldsNobodyUp` in internal/base/memory. Only the script shows that a session calls it.
