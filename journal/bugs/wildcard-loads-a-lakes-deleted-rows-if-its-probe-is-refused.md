# A wildcard loaded a lake's deleted rows if the store refused its probe

**Found by** a tester (a model), part "caveats".

**Showed** as deleted and replaced rows, with no warning, under a policy that lets the nodes list only a partition.

**Cause.** A refused listing counted as an empty one.

**Fix.** The nodes then ask for the files that a log usually has. If that leaves it open, a file with Iceberg's or Hudi's kind of name is refused. Delta's names are those of any Spark export, so they get a warning.

**Cost.** Up to six more requests for each folder above the pattern, under such a policy.

**Test.** `TestAWildcardDoesNotTakeARefusedListingForNoTable`.
