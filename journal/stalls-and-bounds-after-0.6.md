# Stalls and bounds that were known in 0.6.0

A model listed them from the manual and the journal, as K64 to K106. The verdicts are a model's too, mostly from the code, its tests and the bugs' files; the first runs were not repeated.
*Slow* costs only time. *Limit* is a stated rule, or a case with no safe way on. *Open* has a test that is expected to fail, unless it says otherwise.

| | Bug | Verdict |
|---|---|---|
| K64 | A meta loses power just as another crashes | Open: [a current disk then looks like an old one](bugs/one-meta-down-one-restarted-holds-job.md). `TestAMetaThatLosesPowerAsAnotherCrashesComesBack` |
| K65 | No job ends without most metas | Limit: the absent ones may have published it. |
| K66 | Two nodes of a shard fail together | [Fixed for crashes](bugs/two-crashes-at-once-stop-shards-whose-commits-the-metas-know.md). A limit after a power cut, as in K64. |
| K67 | A meta that was silent has no vote when another is lost | Open. `TestAMetaThatWasSilentStandsInForOneThatIsThenLost`. The wait for nodes after all metas have rebooted is a limit. |
| K68 | Damage on every replica stops a shard | [Fixed for a load's files](bugs/one-flipped-bit-in-a-staged-file-ends-all-tables-of-a-lone-node.md), if the leader finds out within 2 s. Open for a block that a write needs. `TestAWriteThatMeetsADamagedBlockDoesNotStopItsShard` |
| K69 | Two damaged stores wait for each other | [Open](bugs/two-damaged-stores-wait-for-each-other.md). `TestTwoStoresThatDoNotOpenAreRebuiltBesideANodeThatLagsPastTheirLogs` |
| K70 | Dropping a table leaves its damaged block | [Open](bugs/dropping-a-table-whose-first-block-is-damaged-mends-nothing.md). `TestAnIndexThatLiesInOneDamagedBlockCanBeDropped` |
| K71 | A failed read during a cut crashes the node | Open: Pebble would otherwise drop the rest of the file. `TestAnExciseWhoseReadFailsOnceDropsNothing`. Copying all shards after damage is slow. |
| K72 | Disks that are nearly full | [The DELETE is fixed](bugs/delete-that-would-free-a-filling-disk-fails-as-a-job.md). The last reserves are a limit. |
| K73 | An added node may not free full disks | Not reproduced, in eight runs by a tester (a model). [Two fixes failed](bugs/full-log-keeps-the-files-that-would-free-it.md). No test provokes it. |
| K74 | Statements queue without bound | Fixed: [statements take turns](bugs/statements-never-catch-up-once-many-connections-wait.md), up to `max_connections`, and [jobs have a limit](bugs/waiting-batches-take-a-node-far-past-its-memory.md). |
| K75 | Elections beside slow disks; a connection that crawls | The first is fixed: `TestAQuickDiskIsElectedBySlowOnes`. The second is slow. |
| K76 | Slow syncs on the metas | Slow. |
| K77 | Both secrets change at once | Limit: nothing is left that opens the stored digests. |
| K78 | Migrations of one table run in turn | Slow. |
| K79 | A job from a query starts over after a migration | Slow. |
| K80 | A zone returns during its rebuild | [The likely cause of the aborted backup is fixed](bugs/node-that-missed-few-entries-gets-work-too-soon.md). The 74 s were not reproduced. |
| K81 | A job starts again with no fault | [The likely cause is fixed](bugs/slow-syncs-on-the-metas-take-a-job-from-a-healthy-node.md). |
| K82 | Writes queue beside a large job | Slow. |
| K83 | Batches beside 4,000 statements a second | Slow. |
| K84 | Batches whose keys overlap are not grouped | Slow. |
| K85 | Batches beside an index build | Slow. |
| K86 | Several slow nodes | Fixed for up to half: `TestHalfOfTheNodesCanBeSlow`. Two of one shard stay slow. |
| K87 | A fourth slow coordinator | Fixed: `TestAJobIsNotBlamedForItsCoordinatorsOwnFaults`. |
| K88 | A slow meta stays elected | Fixed: `TestTheLeadIsTakenFromASlowLeaderWhileTheThirdMetaIsAway`. |
| K89 | Late recovery on a crowded machine | Slow, with [no known trigger](bugs/recovery-is-late-on-a-crowded-machine.md). |
| K90 | A fifth lost coordinator, or one very long sync, aborts a job | Limit: neither can be told from a job that would never end. |
| K91 | A join after a lock | [Mostly fixed](bugs/join-after-a-lock-is-hundreds-of-times-slower.md). The rest is slow. |
| K92 | An UPDATE job holds its rows | Slow. |
| K93 | A rewrite stops writes | [Fixed under a rate limit](bugs/rate-limited-rewrite-freezes-writes-for-half-a-minute.md). The rest is slow, or a limit while it is paused. |
| K94 | A paused build or a joint import holds others up | [The import is fixed](bugs/import-of-two-tables-holds-up-batches-of-an-idle-one.md). The build is a limit: migrations go in order. |
| K95 | Copies take the processor | Slow. |
| K96 | A distant node is judged slow | Slow. |
| K97 | A large query starts again | Slow. |
| K98 | A throttled key; a staged file that is missed during a move | [The first is fixed](bugs/throttled-key-holds-up-all-of-a-nodes-reads.md). The second is not reproduced, and has no test. By reading, three such misses of one shard still fail the job, which publishes nothing. |
| K99 | A small node passes `--memory` | [Fixed for waiting jobs](bugs/waiting-batches-take-a-node-far-past-its-memory.md). Open for an index build on 8 GB, which was not tried again and is too large for a test. |
| K100 | Memory that is not counted | [Random defaults are fixed](bugs/job-on-long-added-default-exceeds-memory.md). Socket buffers are a limit. Pebble's metadata is open, with no test. |
| K101 | A lost zone is rebuilt only while there is room | Limit. |
| K102 | A small zone; containers on one disk | The first is a limit. The second is open, since their addresses are what tells cloned machines apart. `TestRoomIsAddedUpByComputerAndNotByLabel` |
| K103 | Space that is not given back | The merge is fixed: `TestAMergeThatWasCutShortLeavesNoSecondCopy`. A failed backup's files are open: `TestABackupThatEndsWithItsNodeLeavesNoFiles`. The rest are limits. |
| K104 | Backups and unfinished indexes keep space | Limit. |
| K105 | Checks grow with the table | Slow. |
| K106 | DROP DATABASE of many tables | [Fixed](bugs/database-of-many-columns-cannot-be-dropped.md), up to 64 MiB of definitions. |
