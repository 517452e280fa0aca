# Computed JSON is described as binary

**Found by** a tester (a model), as a lead with no script.

**Showed.** MySQL's Python connector returned bytes for `JSON_OBJECT(…)`.

**Cause.** Every JSON result had the binary character set. MySQL 8.4 gives that only to a table's column.

**Fix.** Other JSON has the session's character set. A UNION of JSON and a binary column was suspected too, but MySQL also returns bytes for that.

**Cost.** None. A UNION, a window or a copied derived table of JSON may be text where MySQL says binary.

**Test.** `TestComputedJSONIsDescribedAsText`.
