# Build paused before its claim narrows a column unchecked

**Found by:** a tester (a model), part "fence".

**Showed:** A resumed migration narrowed a column without reading a row.

**Cause:** A later migration passed it, and its plan never asked whether the change now needs a rewrite.

**Fix:** The plan refuses such a change.

**Cost:** None.

**Test:** `TestABuildRefusesAChangeThatHasComeToNeedARewrite`.
