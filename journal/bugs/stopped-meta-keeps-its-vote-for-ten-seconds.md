# A stopped meta kept its vote for ten seconds

**Found by:** a tester (a model), part "core".

**Showed:** A reboot of a second meta within that time left the catalog waiting for the first.

**Cause:** `wire` flattens a connection's error, so no caller could recognise a closed port.

**Fix:** `wire` exposes that one cause. The vote is taken by the code that already ran after ten seconds, and only from the member that the survey saw. The roll call had a test for closed ports too, which had never run. It is deleted, since it would have cut short the wait for nodes that are starting.

**Cost:** A meta behind a firewall that rejects loses its vote at once, and joins again afterwards.

**Test:** `TestAClosedPortIsToldFromSilence`.
