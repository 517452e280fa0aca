# information-schema-read-rolls-back-a-transaction

- **Found by** a tester, which is a model, in its part "writes".
- **Showed:** Reading information_schema gave 1213 after any AUTO_INCREMENT table was dropped.
- **Cause:** Looking at a counter that is gone is a conflict.
- **Fix:** It shows as 1.
- **Cost:** None.
- **Test:** `TestCatalogReadOutlivesADroppedCounter` in test/sql.
