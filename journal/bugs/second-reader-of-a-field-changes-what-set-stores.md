# A second reader of a field changed what SET stored

**Found by** a tester (a model), part "connectors".

**Showed** as the label 'false' for a JSON `true`, once WHERE read the field too.

**Cause.** A reader spelt each field once, for one column. With two readers it chose text, which the column then misread.

**Fix.** Each column that takes a field has its own view of it, and so have the expressions. A choice such as `NULLIF` counts as taking it. See [fields in expressions](../fields-in-expressions.md).

**Cost.** A Parquet column with several readers is read once for each.

**Test.** `TestAFieldLoadsAlikeWhateverElseReadsIt`, `TestBytesPassThroughAnExpressionOnlyUnchanged`.
