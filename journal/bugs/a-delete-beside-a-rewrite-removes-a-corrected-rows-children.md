# A DELETE beside a rewrite removes a corrected row's children

**Found by:** a tester, a model, on 0.8.0.

**How it showed:** A DELETE of orphans ran again after a rewrite. Its subquery missed a parent that a later import had only replaced.

**Cause:** It asked whether the table with today's id had the key at its line. That was the rewrite's hidden table, which was still being filled.

**Fix:** If the table was hidden at the line, the statement gets 1213 at the first later row.

**Cost:** Such a statement must be sent again.

**Test:** `TestADeleteBesideARewriteNeverMissesAParentThatWasOnlyCorrected`.
