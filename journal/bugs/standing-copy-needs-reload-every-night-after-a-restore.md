# A standing copy needs reload every night after a restore

**Found by** a tester, a model.

**Showed** A copy was keyed by another unique key of a source that keeps its nights. Once both were restored, it was refused again after each `reload`. 0.6.0 refuses it too.

**Cause** Probably that restored marks of files never count as having come by a copy of that source.

**Fix** Open, and not tried.

**Cost** None.

**Test** `TestAStandingCopyNeedsReloadOnlyOnceAfterARestore`, an expected failure.
