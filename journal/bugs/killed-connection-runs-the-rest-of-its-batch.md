# killed-connection-runs-the-rest-of-its-batch

- **Found by** a tester, which is a model, in its part "clients".
- **Showed:** After KILL had answered, the connection committed up to 1,200 more statements of its multi-statement query.
- **Cause:** KILL ended the running statement and closed the socket, but the rest was already read, and its replies only buffered.
- **Fix:** KILL ends the connection's context, which the loop over a query's statements heeds.
- **Cost:** None.
- **Test:** `TestKilledConnectionRunsNoMoreOfItsBatch` in test/sql.
