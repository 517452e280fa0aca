# An export filled the cluster's own disk

**Found by:** a tester (a model), part "access".

**Showed:** It passed every reserve, and a meta left the catalog.

**Cause:** The spool and `file://` folders never asked for the disk's room.

**Fix:** They and uploads write through `Reserve.Writer`. That showed a second fault: the job never ended. A unit's failures were forgiven while another node was busy, and all were busy failing. A node that keeps failing no longer counts as busy.

**Cost:** A backup or an export needs room above the reserve, also for its spool.

**Test:** `TestExportsAndBackupsLeaveTheDisksReserve` and `TestWorkEndsIfEveryOwnerKeepsFailing`.
