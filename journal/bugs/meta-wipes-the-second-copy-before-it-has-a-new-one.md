# meta-wipes-the-second-copy-before-it-has-a-new-one

- **Found by** a tester, which is a model, in its part "core".
- **Showed:** After a power loss, the loss of the founder's disk alone lost the last writes, and so the cluster.
- **Cause:** A meta removed its folder as soon as it was admitted.
- **Fix:** It renames the folder, and removes it once the new copy is checked and votes. A start that finds both keeps the better.
- **Cost:** A restarting meta needs room for two copies.
- **Test:** `TestJoiningMetaKeepsItsCopyUntilItHasANewOne` in test/meta.
