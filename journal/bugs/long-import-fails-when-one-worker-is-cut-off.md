# A long import failed when one worker was cut off

**Found by** a tester (a model), part "core".

**Showed** as 1297 after 45 s, with one of three nodes cut off from the others but not from the metas, and tasks of a minute.

**Cause.** The cut-off node alone had free slots, so it got its failed tasks again after each backoff. A task gives up after 40 s of
misses, and did so though no healthy node had tried it. A node that answers but is catching up or full could do the same.

**Fix.** A unit's misses don't count while a node that suits it is at work, and either has not tried it or has been on one unit for
over 40 s. Once three nodes have failed the unit, that holds only for misses that reached no node, so an outage of all still ends the work.

**Cost.** A unit that no node can do may fail the job later, when a busy node has come free and tried it.

**Tests.** `TestUnitsThatAnUnwellNodeMissesWaitForABusyOne`, and for the bound `TestWorkEndsIfEveryBusyNodeMisses`.
