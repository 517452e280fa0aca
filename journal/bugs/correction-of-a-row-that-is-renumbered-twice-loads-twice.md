# A correction of a row that was renumbered twice loaded twice

**Found by** a model, which left it as a test that was expected to fail.

**Showed.** A row went from key 0 to 100, was corrected there, and went on to 200. The same correction then added a row 100.

**Cause.** A corrected row keeps its first key, so nothing recalls the key under which the correction met it.

**Fix.** A correction that is repeated may add no row while the table has an older row that has left its first key (cf1ded03).

**Cost.** That also refuses a deleted night which had met stored rows, in a table with any renumbered row. `replace_where` loads it. The model test refused 5 of 612 harmless loads in 60 histories.

**Test.** `TestACorrectionOfARowThatIsRenumberedTwiceLoadsOnce`.
