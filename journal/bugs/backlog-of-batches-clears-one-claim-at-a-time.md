# A backlog of batches cleared one claim at a time

**Found by:** a developer (a model), who ran the faults of the 400 machines on 48 nodes. The script `batches-never-catch-up-after-a-metas-restart`, of a tester (a model) with the part "scale", still showed it on three.

**Showed:** After an outage, fewer batches were published than arrived, at 70% of the load that the cluster had carried. The queue grew for good.

**Cause:** Every submission, every joining of the queue and every claim wrote a key that the next one read. Busy nodes made each such round slow. Few batches then had the table, so their groups were small, and small groups kept the nodes busy.

**Fix:** A node submits its waiting imports in one write, and backs off if it loses. Batches join a long queue without failing each other, and the first 16 send their claims at once if all can have a seat. Each commits only once those ahead have left the queue. One node forms the groups, which wait for more members, and whose writes have the right of way once they have lost. A crowd queues even for a free table. [The journal](../backlogs.md#clearing-a-backlog-at-70-of-the-load) has the runs.

**Cost:** With no backlog, 48 nodes on four cores carried about a fifth fewer batches afterwards. In a backlog a group waits up to 3 s, a claim or a submission up to 0.4 s for a group's write, and an orphan is noticed up to 1 s later. A transition that reads a table's sharers also reads one prefix. Joining and claiming side by side need cluster version 6.

**Test:** `TestQueuedBatchesClaimFromOneSnapshotInTheirOrder`, `TestABatchThatJoinsABacklogLosesOnlyToOtherKindsOfWaiter`, `TestACrowdQueuesForAFreeTableWithoutARace`, `TestOnlyWhatWouldBeatALoserAgainWaitsForIt`, `TestImportsThatANodeSubmitsTogetherEachGetTheirOwnAnswer`, and four guards in `TestWhatTheGuardsOfTheOrderStop`. Only a timed run shows what the larger groups gain.
