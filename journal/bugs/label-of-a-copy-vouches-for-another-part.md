# The label of a copy vouches for another part of its input

**Found by** a tester, a model. A developer, a model, found the last three cases by reading.

**Showed** A copy's label attached although its source held other rows of the same file or table, a night of which only another WHERE had copied a part, or a night that had been deleted before the copy and loaded again.

**Cause** A copy with a WHERE replaced each file's filter with one constant, and any such mark covered any label. Parts of tables and absent nights were not looked at.

**Fix** Such a mark keeps half of the source's filter, and covers only the labels of the copies that left it or relied on it. A source's later copies with a WHERE are compared too, and an absent night covers only an absent one.
A tester, a model, found two reruns that this refused. A first stage that was truncated is now known by its name and its files, and the order of copies no longer rests on another cluster's job ids alone.

**Cost** To attach reads a few more records. An old label with a WHERE is refused once its source holds a later night, even if another job has copied that under the same WHERE. If a WHERE fills the source from a first stage that is truncated, only the latest night keeps its label when it is staged again.

**Test** `TestTheLabelOfACopyDoesNotVouchFor…`, `TestTheLabelsOf…` and `TestARerunThroughTwoStagingTablesKeepsItsLabel`.

**Open** for the part that another WHERE took, once the target has been restored, since a backup does not say which copy left a mark: `TestARestoredLabelDoesNotVouchForANightOfWhichAnotherCopyTookAPart`. So it is for an earlier night of which over eight copies took parts.
