# The metas stayed apart long after a cut had healed

**Found by:** a tester (a model), who checked a record of requests.

**Showed:** After a cut of 62 s between the metas, nothing was served for 50 s more. After one of 125 s between two followers, `status` said safe, and the loss of the elected meta stopped the cluster for 85 s. 0.6.0 has it too.

**Cause:** etcd 3.7.4 means its stream readers to time out after 5 s, but sets that on `Dial`, which the transport's `DialContext` overrides. A stream therefore outlasted the cut, and waited for TCP's next retransmission, whose interval doubles.

**Fix:** The port for Raft has the kernel end a connection whose data has gone unacknowledged for 15 s, as the members' own calls do. The sender then uses new connections.

**Cost:** None known. The limit exists only on Linux.

**Test:** `TestAMetaEndsTheRaftStreamsThatACutHasStopped`.
