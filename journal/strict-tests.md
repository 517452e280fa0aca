# Tests that proved less than they seemed to

Known bugs 12 and 59 to 73 name such tests; [their verdicts](known-bugs.md) are there. One model made them stricter, and another checked that by breaking the product.

| Broken | Test that failed |
|---|---|
| A bad row is skipped with the rows in it | `TestBatchesHoldWhatRowsWould` |
| A long cause is cut inside a character | `TestLongCauseKeepsBothEndsAndWholeCharacters` |
| Only the first bad row is listed | `TestEveryDamagedRowIsListed` |
| A new node ignores the others' warning | `TestCatalogFromOldCopiesIsRefused` |
| A write is confirmed before its revision is noted | `TestCatalogThatIsOnlyAMomentOldIsNoticed` |
| A shard ignores how far its logs had come | `TestDecide`, `TestOldCopiesOfAllOfAShardsNodesAreRefused` |
| The catalog is never compacted | `TestCatalogThatFillsBehindAnUnsettledLoadRecovers` |
| A damaged first page keeps a store shut | `TestDamagedFirstPagesAreRebuiltAfterEveryNodeHasStopped` |
| No write is rehearsed | `TestWriteThatMeetsDamageOnEveryReplicaStopsNoShard`, by hanging |
| A collection reads a dead index | `TestCollectionReadsNothingOfADeadIndexWhoseDropMustWait` |
| A snapshot ignores a load's version | The simulation |
| ALTER needs only SELECT; a namesake passes for a dropped account | `TestAccountsFollowTheModel` |
| A TIME parameter loses its sign | `TestStatementGivesTheSameAsTextPreparedAndPipelined` |
| A dump rounds FLOATs | `TestRandomTablesComeThroughTheManualsDump` |
| A CHECK gives another error number | `TestEngineSuites` |
| Only the chosen plan panics | `TestPlansAgreeWithNaiveOnes` |
| A stopping node calls a write safe to repeat | `TestStoppingNodeCallsOnlyAReadSafeToRepeat` |
| One lost node's outputs are given up in a round | `TestOutputsOfAllLostNodesAreGivenUpAtOnce` |

Three breaks went unnoticed. The full catalog's test passes if the load does not hold the safe point, which the simulation guards, and if upkeep links no loads.
The test of first pages passes with the old search for runs, since a second search then opens the store. `TestJobEndsInTimeAfterAllButOneNodeAreLost` passes without its fix.

## Two that had become weaker than at `60131d5`

| Test | Was weaker, since | Now |
|---|---|---|
| `TestNodeJudgesItsLinkThoughItsConnectionsAreBackedUp` | Its slow node no longer coordinated the job. | It has both cases: that of `60131d5`, and a link that is full before the job. Each has its 30 s. |
| The checker's `duplicates` | It took any 1062 for a Share, and any success. | The 1062 must name the shared tag and the built index, and come once that may be published. No Share may succeed once it surely is. Seven doctored histories show each rule. |

## The engine's tests that are left out

Their 240 statements, each script up to its first refusal, were run on Bulkhead and MySQL 8.4.2. 177 gave the same, and 32 were refused by name.
The queries that agree are in `test/sql/testdata/left-out.txt`. Of the other 31, most are about versions, variables, plans, views and the case of names, or are errors in both.

| Form | MySQL | Bulkhead |
|---|---|---|
| `(WITH c AS (…) SELECT … FROM c) UNION SELECT … FROM c` | Answers | 1146 |
| `AUTO_INCREMENT = 19.9` | Takes it | 1064 |
| `INSERT INTO t VALUES (0), (1), (NULL), ()` | 1136 | Gives the last row its defaults |
| `EXTRACT(WEEK FROM 0)` | 613566757, which is no week | NULL |
| `(NULL, NULL) <=> (SELECT 1, 4 … WHERE FALSE)` | [Contradicts itself](mysql-contradicts-itself.md) | 1 |

## What CI does not run

`TestImportStoresWhatMySQLStores` needs a MySQL, and failed when it was given one. Some of its bad texts had lines that read as rows, which now rightly fail an import. Those get another delimiter.
It also read Bulkhead's FLOATs as text, with six digits, and so did the comparison with INSERT that CI does run. Both now compare all digits, and pass.

## A race in the test of an old disk

`TestOldDiskWaitsForTheNodeThatRemembers` failed once under load, because two shards served without node 1. Between the test's two kills, node 2 had recorded a cutoff, which lets a shard go on if another log reaches it.
In 160 runs side by side, 43 had such shards, and all 160 kept every confirmed row. The test now freezes node 2 first, with the same assertions. In 96 runs of that, all twelve shards waited.
