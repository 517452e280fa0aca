# lone-node-that-crashed-before-the-upgrade-is-called-an-old-copy

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** A lone node of 0.4.0 that was killed just after an import did not start after the upgrade. No release had it: `3ce3f70` brought it.
- **Cause:** The check for an old folder trusts the node's note of the catalog, which 0.4.0 wrote up to a second late.
- **Fix:** The check waits until the node has joined under this release. The note is synced before that.
- **Cost:** One sync at each start. An old copy that is put back at the very upgrade goes unnoticed, as under 0.4.0.
- **Test:** `TestLateNoteOfAnEarlierReleaseIsNoOldCopy` in internal/cluster/catalog.
