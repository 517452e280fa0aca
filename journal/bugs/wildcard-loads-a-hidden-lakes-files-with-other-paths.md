# Under a hidden log, a wildcard loaded a lake's files that had other paths

**Found by** a developer (a model), as what was left of [the refused probe](wildcard-loads-a-lakes-deleted-rows-if-its-probe-is-refused.md).

**Showed** as only a warning for Iceberg files that are named as Athena or Trino names them, and for Delta's random prefixes.

**Cause.** Only the paths of Spark's usual layouts were known.

**Fix.** The files themselves are asked. Iceberg's writers must give each column an id, Delta does so under column mapping, and Hudi adds a column. Such a file is refused whatever its path. So is a Spark file in a folder of two characters, unless that has `_SUCCESS` or is a word such as `in/` at the top of a bucket.

What is left has neither a lake's path nor its marks, so the store answers for it exactly as for a plain export. It loads with the warning. Refusing it would end all wildcards under a policy that opens one folder, since the bucket's top is always hidden then.

**Cost.** Under such a policy, one footer is read for each form of name. Plain files whose columns have ids, as those made from Protobuf do, need a manifest there.

**Test.** `TestAWildcardDoesNotTakeARefusedListingForNoTable`.
