# Build paused before its claim narrows a column unchecked

**Found by:** a tester (a model), part "fence".

**Showed:** A resumed migration narrowed a column without reading a row.

**Cause:** A later migration passed it, and its plan never asked whether the change now needs a rewrite.

**Fix:** A build that is paused before its claim keeps its place, so later migrations wait. The plan also refuses such a change.

**Cost:** None.

**Test:** `TestABuildRefusesAChangeThatHasComeToNeedARewrite`, `TestABuildThatIsPausedBeforeItsClaimHoldsUpOnlyMigrations`.
