# last-insert-id-variable-is-always-zero

- **Also:** insert-reply-omits-last-insert-id-of-an-expression
- **Found by** a tester, which is a model, in its part "apps" (the twin: "writes").
- **Showed:** `@@last_insert_id` was 0, and so was the reply's id after LAST_INSERT_ID(1) in VALUES.
- **Cause:** Nothing tied the variable to the function, and the reply looked only at assignments.
- **Fix:** The variable and `@@identity` are the function. The function notes that it was given a value.
- **Cost:** None.
- **Test:** `TestInsertIDByEveryName` in test/sql.
