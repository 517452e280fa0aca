# A removal takes a row that a later import skipped

**Found by:** testers, models, on 0.8.0.

**How it showed:** A DELETE waited for a correction that moved a row into its condition. A later import with `on_duplicate = 'skip'` left out its own row for that one, and the DELETE then removed it. In a second script a batch skipped rows while the DELETE's ticket was still on its way.

**Cause:** A removal looked only at the skips between its line and its ticket, and trusted later imports to have waited. But they judge the stored row as it is then. `replace_where` never looked.

**Fix:** Every DELETE, UPDATE and `replace_where` checks all the skips above its line that were published by its first claim or its commit.

**Cost:** A skip of over 64 KiB of keys counts for its whole range, so one that ends while a removal waits may now fail it with 1213.

**Test:** `TestARemovalTakesNoRowThatWasSkippedBeforeItMetItsCondition`.
