# The label of a copy gets 1146 beside a rewrite of its source

**Found by** a tester, a model, in the part review.

**Showed** About one repeat in 30 failed beside constant rewrites.

**Cause** [The check of its source](label-of-a-lake-or-a-copy-vouches-for-later-rows.md) went by an id that the rewrite had replaced.

**Fix** It follows the source as it does the table.

**Cost** None.

**Test** `TestALabelAttachesWhileItsTableIsRewritten`.
