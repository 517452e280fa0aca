# case-and-in-evaluate-their-operand-again, planning-outlasts-kill

- **Found by** a tester, which is a model, in its part "apps" and "clients".
- **Showed:** CASE RAND() … and IN drew a number for each alternative. 32 nested BETWEENs or CASEs outlasted KILL.
- **Cause:** These forms were spelled with their operand in several places, which doubles the work at each level. Planning never looked at the context.
- **Fix:** An operand that varies or has over 64 nodes is evaluated once (sqlexpr/once.go). Each correction checks the context.
- **Cost:** Such a form is not sent to the nodes.
- **Test:** `TestOperandIsEvaluatedOnce` and `TestLongChainsAreAnsweredOrRefused` in test/sql.
