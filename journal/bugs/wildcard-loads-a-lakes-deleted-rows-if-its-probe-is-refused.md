# A wildcard loaded a lake's deleted rows if the store refused its probe

**Found by** a tester (a model), part "caveats".

**Showed** as deleted and replaced rows, with no warning, under a policy that lets the nodes list only a partition.

**Cause.** A refused listing counted as an empty one.

**Fix.** The nodes then ask for the files that a log usually has. If that leaves it open, a file is refused if it lies where the format's writers would have put it. Delta's names are those of any Spark export, so at first they got only a warning, and deleted rows still loaded. But its files lie in the table's folder or its partitions, so a policy that opens an export's whole folder leaves no such doubt.

**Cost.** Up to six more requests for each folder above the pattern, under such a policy. Plain Parquet files are refused too if the nodes may list only their partition.

**Test.** `TestAWildcardDoesNotTakeARefusedListingForNoTable`.
