# Placeholders were miscounted or misnumbered

**Found by** a tester (a model), part "clients". Also `placeholder-in-a-version-comment-takes-another-value`.

**Showed.** A `?` in a UNION's LIMIT or a WINDOW was not announced, and one in a `/*!` comment took another's value.

**Cause.** The library counted by a walk that skips clauses. The tokenizer numbers from 1 again in such a comment.

**Fix.** Tokens are counted. A statement whose numbers are out of order gets 1235.

**Cost.** None.

**Tests.** `TestPlaceholdersAreCountedWhereverTheyStand`.
