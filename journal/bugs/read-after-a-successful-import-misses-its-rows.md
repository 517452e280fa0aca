# Read after a successful import misses its rows

**Found by:** a tester (a model), part "backup".

**Showed:** The statement after an import missed its rows.

**Cause:** etcd tells watchers of a write before it raises its revision.

**Fix:** The feed passes on a revision only once reads show it.

**Cost:** A local read for each write of the catalog.

**Test:** `TestFeedTellsOfNoRevisionThatReadsLack`.
