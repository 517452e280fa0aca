# A paused node still takes a later batch

**Found by:** a tester, a model, who tried the fixes of the order of statements.

**How it showed:** TRUNCATE, LOAD DATA REPLACE, and a DELETE behind BEGIN or SET in one text were sent to a paused node. When it woke, each took the row of a batch that another node had confirmed meanwhile.

**Cause:** Only writes and IMPORT asked whether they were late. And the clock began again after each statement of a text.

**Fix:** TRUNCATE, DROP, RENAME and LOAD DATA ask too. The clock runs on after a statement that lay in the socket.

**Cost:** After a stall of over a second they are refused if the table has had an import, or any table an upload. A text's own earlier statements count too, so the import of `TRUNCATE t; IMPORT INTO t` is refused after such a stall. Any statement on a connection that was idle for a second makes one more system call.

**Test:** `TestNoStatementOnAPausedNodeTakesALaterBatch`, `TestAStatementThatIsJustOverASecondLateTakesNoLaterRow`.
