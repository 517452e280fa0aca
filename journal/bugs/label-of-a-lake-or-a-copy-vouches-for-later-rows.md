# The label of a lake or a copy vouches for later rows

**Found by** a developer, a model, by reading the code.

**Showed** A label that was used again attached, though its lake had new files or its staging table held the next night.

**Cause** Only plain URLs were listed again.

**Fix** A lake's files are checked as those are. A copy's label is refused if its source has loaded an input that the table lacks, or was emptied and filled by statements. Other writes let it attach, since a retry beside a live source must.

**Cost** To attach reads the lake's log or the source's history. A lake's label no longer attaches after a compaction.

**Test** `TestALabelDoesNotVouchForALakesLaterFiles` and `TestALabelDoesNotVouchForTheNextNightOfAStagingTable`.
