# A large skip refuses a removal of rows among its keys

**Found by** a model, as a cost of [a skip beside a removal](../a-skip-beside-a-removal.md).

**Showed.** An import skipped 8,000 rows. An earlier `replace_where` got 1213 for a row that only lay between two of them.

**Cause.** The catalog has only the bounds of more than 64 KiB of keys, so whether the row was skipped is unknown.

**Open.** An exact answer needs all the keys, and a night that is sent again has too many for the catalog. They would have to stay on the shards, as a file of the load, until no earlier write can ask. That has not been tried. The refusal changes nothing, and imports wait for the statement when it is sent again.

**Test.** `TestAReplaceWhereTakesARowThatOnlyLiesAmongThoseOfALargeSkip` is expected to fail.
