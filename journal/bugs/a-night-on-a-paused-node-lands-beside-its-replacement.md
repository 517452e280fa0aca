# A night on a paused node lands beside its replacement

**Found by:** a tester, a model, who tried the fixes of the order of statements.

**How it showed:** A plain import was sent to a paused node, and two seconds later its `replace_where` to another. The table ended with both editions.

**Cause:** Only imports that overwrite asked whether they were late. Any other counted as sent when its node woke.

**Fix:** An import that has lain in the socket for over a second gets 1213 if a statement that would have had to follow it has come since it arrived, as a batch does that such a statement has passed.

**Cost:** One read of the catalog for an import that is over a second late.

**Test:** `TestAnImportOnAPausedNodeDoesNotLandBesideItsReplacement`.
