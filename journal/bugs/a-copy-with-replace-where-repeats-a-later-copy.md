# A copy with replace_where repeats a later copy

**Found by:** a tester, a model, who tried the fixes of the order of statements.

**How it showed:** A staging table's copy with `replace_where` waited, while a plain copy of the same table came and went. Each row was then stored twice.

**Cause:** Only a `replace_where` of files looked for its rows among those of later imports.

**Fix:** A copy does so too, and is refused. A table's copy into itself leaves those rows out, as before.

**Cost:** One look at each shard, which the bounds of tickets nearly always end at once.

**Test:** `TestACopyWithReplaceWhereRepeatsNoRowOfALaterImport`.
