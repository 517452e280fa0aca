# long-expression-crashes-the-node

- **Found by** a tester, which is a model, in its part "clients".
- **Showed:** `SELECT 1+1+…` of 8 MB overflowed the stack and ended the node.
- **Cause:** Nothing bounded a tree's depth, and the parser and its tokenizer recurse.
- **Fix:** The lexer bounds the tokens on any path before the parser runs. Long chains of AND or OR are then balanced, and a tree deeper than 10,000 is refused. Both give 1436.
- **Cost:** Chains of over about 10,000 other operators or UNIONs are refused.
- **Test:** `TestLongChainsAreAnsweredOrRefused` in test/sql.
