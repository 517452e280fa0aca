# full-node-never-gets-a-dropped-tables-space-back

- **Found by** a tester, which is a model, in its part "storage".
- **Showed:** A node that had no room for one import's files never reached the entry that drops a table.
- **Cause:** Files and snapshots always left the largest reserve free.
- **Fix:** While a replica holds an index that is dead at the safe point, they may use most of that reserve. Dropping outside the log would free more, but replaying the entries in between could then give other results than on the other replicas.
- **Cost:** A replica whose missed imports and whose whole live copy both exceed that room (320 MiB at most) still needs space from outside, or an empty folder.
- **Test:** `TestReplicaThatIsTooFullForAnImportGetsToDropATable` in test/disks.
