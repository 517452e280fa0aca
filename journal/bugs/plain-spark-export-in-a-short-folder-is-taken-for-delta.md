# A plain Spark export in a short folder was taken for Delta

**Found by** a tester (a model), who tried [the fix](wildcard-loads-a-hidden-lakes-files-with-other-paths.md).

**Showed** as a refusal of `tenants/42/*.parquet`, under a policy that opens only that folder.

**Cause.** Any two characters passed for a random prefix.

**Fix.** A folder with `_SUCCESS` is none, since Delta writes no such marker.

**Cost.** None.

**Test.** `TestAWildcardDoesNotTakeARefusedListingForNoTable`.
