# A query that was rolled back hands on its files

**Found by** a tester, which was a model, on real processes.

**Showed.** A query into a new table was rolled back, and the table took the name of its source. `skip_loaded` then refused that one's files.

**Cause.** The note of donors is in the catalog, and must precede the commit. Nothing takes it back.

**Fix.** Open. An empty heir looks the same as one whose nights have all expired, which must not load them again.

**Test.** `TestAQueryThatWasRolledBackHandsOnNoFile`, expected to fail.
