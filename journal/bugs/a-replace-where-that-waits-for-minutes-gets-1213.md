# A replace_where that waits for minutes gets 1213

**Found by:** a tester, a model, who tried the fixes of the order of statements.

**How it showed:** It waited for over two minutes, while a batch skipped one row of another night. It was then refused.

**Cause:** `replace_where` had begun to check the records of skips, but those were kept only for a waiting DELETE or UPDATE. What is forgotten counts as skipped.

**Fix:** The records stay for every removal in the queue.

**Cost:** The catalog keeps them for as long as a `replace_where` waits, or its file is being sent.

**Test:** `TestSkipsAreKeptWhileARemovalThatIsEarlierWaits`.
