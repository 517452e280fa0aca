# A staging table can still hide a night

**Found by** a tester (a model), who reviewed d11cd373.

**Showed** UNDO doubled a night that a staging table had renumbered. The label of a copy with a WHERE attached over other rows of one file. A source that was refilled from its own past under other keys was copied twice.

**Cause.** By reading: no note of a renumbering outlives a copy, any mark of a partial copy covers a label, and a truncated table counts as another.

**Fix.** [The label is fixed](label-of-a-copy-vouches-for-another-part.md). None was tried for the others.

**Test.** `TestAStagingTableHidesNoNight` is expected to fail, and has the last case.
