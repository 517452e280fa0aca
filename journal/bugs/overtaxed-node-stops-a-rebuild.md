# An overtaxed node stopped a rebuild, and stayed a problem once it had left

**Found by** a tester (a model), on real processes. No release has it.

**Showed.** One node of four was starved until others had taken its replicas, and was then well again. When another was lost, every shard stayed at two replicas beside the idle node, whose mark lasts 20 to 60 minutes. And once such a node was drained and off, or given up, `status` never called the cluster healthy again.

**Cause.** The plan took an overtaxed node for one with a full disk, and no rebuild goes there. Arrears fall only while a node is live, and the report named every marked node.

**Fix.** A replica that no other node can take goes to an overtaxed one, if its disk has room: a slow replica is better than none. The report leaves out a node that is draining or given up.

**Cost.** A node that is still starved may be sent such copies. They vote only once they keep up.

**Tests.** `TestAnOvertaxedNodeTakesALostReplicaIfNoOtherCan`, `TestAnOvertaxedNodeIsNoProblemOnceItHasLeft`.
