# The rules for ties kept too much off the nodes

**Found by:** a tester (a model) who reviewed the fixes in [ties](../ties.md).

**Showed:** A correlated AVG of DOUBLEs took over 15 s in place of 0.1 s, and a common table that was joined with itself got 1038. No release has this.

**Cause:** Every such subquery outside WHERE stayed on the client's node. So did a join of kept rows alone, since it scans no table.

**Fix:** The nodes run the subquery if nothing evaluates it again, and send its value if they sort by it. They also join kept rows.

**Cost:** None.

**Test:** `TestWhatIsComputedOnceStillGoesToTheNodes`.
