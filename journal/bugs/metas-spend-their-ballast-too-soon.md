# Metas spent their ballast too soon, and never took it back

- **Found by** a model, reading the code after `TestMetasThatStoppedForAFullDiskStartWhereADropStillFreesIt` had failed once under load.
- **Showed:** With 50 MiB free, three metas each waited for 96 MiB, so no DROP TABLE could free the disk.
- **Cause:** A meta deleted its ballast in the first moment that had room, and whoever was filling the disk took that too. It made a new one only with over 200 MiB free.
- **Fix:** The room must last 2 s before the ballast is spent. Once no meta is starting, each takes it back. What etcd had allocated in advance is kept until the next start too.
- **Test:** `TestMetasStartAgainAfterTheirDiskHasFilledTwice`, which fails without the fix. That it was the cause of the one failure is inferred.
