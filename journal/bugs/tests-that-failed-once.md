# Two tests that each failed once

`TestSlowFollowerDeposesNobody` and `TestEveryReplicaMovesBetweenPrepareAndPublish` each failed once before `60131d5`, and no output was kept.

On `618bdcd`, on 32 cores with a load of 60 to 115, they passed 80 of 80 and 25 of 25 runs. Neither test was changed, and no cause was found.
The first pauses a meta for 1.5 s against a Raft timeout of 3 s, so a test process that is itself held up for 1.5 s would fail it rightly.
The code that the second exercises has changed since: voters are swapped in one joint change.
It later failed three times at loads near 200, with a job that stalled in phase `publish`. The check of staged files was suspected, wrongly. The logs of the third show the added nodes starting 150 s late,
while a hook held the job: the test compiled their binary only then. Repeats passed, 95 of 95, since they found it built. It is now built before the cluster starts.

`TestWhoeverMeetsAFlippedBitIsServedAndTheNodeIsRebuilt` failed once at a load of 680: the job's checks all ran on the two sound replicas, so nothing met
the damage. The scheduler is free to do that, so the test was wrong. Each of its three jobs runs once, and a hook holds the sound replicas' step until the damaged node has met the damage.

`TestRunningMetaNeitherServesNorSpreadsDamage` could lose its flip to a commit under way, which wrote the database's last page anew. It first adds records until the default's page is no longer the last, and flips once.

`TestJudgeCatchesASabotagedCluster/an_import_keeps_a_table_that_has_lost_its_name` failed once in a full run, and its output was lost. It passed 54 of 54 runs alone.
It needs four statements to be queued in order, and sent each after at most 2 s, queued or not. With that wait cut to 2 ms it fails every time, so that is
the likely cause. It now waits until each is queued. The fault trials keep their 2 s.
That change (`c2af157`) made a race of its own, which failed the CI of `9056fe3`. The first import was held in phase `claim`, which the workload does not take for a holder, so the wait always
ran its whole minute, and the meta aborts a stalled job after a minute. The import is now held before its publish, where it shows. The case takes 2 s instead of 67, and asserts the same.

`TestSlowShardStallsNoOther` failed once at a load of 400, at which its four shards held 4 to 7 elections each against a timeout of 120 ms. It demanded that its slow write
meet none. It now repeats that write after an unknown outcome, as its other writes do, and also requires that the slow shard is held, and has the write in the end.

`TestOthersJobsNeedPrivileges` failed once at a load of 400. The meta rightly found node 1 slow, and another node took the job that a hook held there. Clusters with hooks
now find no slow nodes, as at `60131d5`, except those of the fault trials and of the tests of links and disks.

In the same run, beside other clusters under faults, three more failed and were left as they are. `TestNodesThatEachHaveAnUnreadableRunRebuildOneAnother` was seconds from the end
of its third rebuild when its minute ran out. `TestPlansAgreeWithNaiveOnes` got 1180 from a meta in its own starved process, [probably in a race for a table id](create-table-loses-the-race-for-an-id.md). Seed 2 of `TestRandomFaultsLoseNothing` ended
whole, in term 100, but led by another node than the preferred one. [Its cause is fixed](slow-disks-elect-no-leader.md).

Seed 35 of `TestPromisesHoldUnderFaults` failed once on a loaded machine, and its output was not kept. No cause is known. At a load of 60 to 330, and partly on two crowded cores, it then passed 23 of 23 runs,
seed 2 of `TestRandomFaultsLoseNothing` 70 of 70, and `TestPlansAgreeWithNaiveOnes`, with its cases creating tables side by side, 11 of 11.

Seed 2 of `TestPromisesHoldUnderFaults` failed once while all of test/faults and a compiler shared 8 cores, at a load of about 190. After the fault, a replacing import with 16 KiB of sort memory
took 35 s, while single inserts took 1 to 3 s. No member logged a failed call. Giving way to statements does not explain it: on a crowded core that slowed a loop only 1.6 times. Nothing was changed.

`TestRestartedMetasStartWhereADropStillFreesTheDisk` failed once at a load of 300. `Fill` takes the whole disk before it gives back the spare room. The running metas saw that moment,
and the ballast seems to have taken some of the room that they then released, so the disk was fuller than the test means. The metas are now killed first. Its sizes and limits are the same.

Seed 19 (a flipped bit in a spilled output) once took 39.4 s against about 39, at a load of 300. Its logs show only tasks that were redone. Nothing was changed.
It was late again, at 56 s, while all of test/faults and other packages shared 10 cores. Alone it takes 2 s, and twice on those cores 27: no other trial is so near its bound on a crowded machine.

`TestFilesOfAnyReplicaReachAllAndGoWhenFreed` failed once on crowded cores. Its first files belonged to a job that had ended, and were rightly swept after their 6 s, while it still staged the last.
Their job now lasts until the write, as a real one does. Three tests beside it had the same race.

`TestFaultyCorrectionIsNotPublished` once got 1062 where it expected a failed verification. Its fault dropped a task's output from both passes of a replacing import. The input is usually one task, so the draft was empty.
A draft that keeps some rows meets the stored ones whose deletions the second pass lost, and the check of keys rightly refuses it first. The test now spoils each pass by itself, and requires each one's error.
