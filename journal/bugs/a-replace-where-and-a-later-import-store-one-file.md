# A replace_where and a later import both store one file

**Found by:** a tester, a model, on 0.8.0.

**How it showed:** A night's corrected file was loaded with `replace_where`, which waited. A standing import found the same file meanwhile. Each row was then stored twice.

**Cause:** `replace_where` switched the guard of loaded files off, as if it still took every row that meets its condition. It spares those of later imports.

**Fix:** It meets the ledger's marks as any import does, but only rows above its line can refuse it. A shared name alone does not count, or a daily `today.csv` would.

**Cost:** For a file that the table knows, one look at each shard, which the bounds of tickets nearly always end at once.

**Test:** `TestAReplaceWhereRepeatsNoFileOfALaterImport`.
