# check-keeps-asking-a-node-that-is-cut-off

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** `check` repeated its statement on a node that was cut off from the others, and exited 75, though it had every node's address.
- **Cause:** The client left a node only when a login failed. This one took logins and pings, and answered statements with 1297.
- **Fix:** Before any command repeats a statement, its pool turns to the next address and drops its connections to the last. That covers `drain`, `give-up`, `jobs`, `import` and cancelling too.
- **Cost:** A login for each repeat.
- **Test:** `TestCommandsLeaveANodeThatIsCutOff` in sqlclient.
