# SELECT … INTO kept what it read before its wait

- **Found by:** a tester (a model), part "clients".
- **Showed:** Two clients each withdrew 80 from 100, since a variable kept the value of a try that was then repeated.
- **Cause:** A repeated try undid its writes, but not its variables. Its locking reads were dated anew instead of being dropped.
- **Fix:** Both are taken back. A statement that has freed a named lock does not catch up.
- **Cost:** A variable's old value is kept until the statement ends.
- **Test:** `TestARepeatedTryLeavesNoVariableBehind` in test/transactions/tries_test.go.
