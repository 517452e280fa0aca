# escaped-grant-of-0.4-gives-nothing

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** A grant that 0.4.0 had stored on `my\_db` gave nothing after the upgrade, against the changelog.
- **Cause:** 0.4.0 stored the name with its escapes, and only a new GRANT took them out.
- **Fix:** Names of whole databases are stored escaped, as in MySQL, and unescaped when loaded. Unescaping on loading alone would turn a grant on a name with a real backslash into one on another database.
- **Cost:** None.
- **Test:** `TestEscapedGrantOfAnEarlierReleaseTakesEffect` in internal/sql/account.
