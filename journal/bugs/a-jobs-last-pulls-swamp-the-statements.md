# A job's last pulls swamp the statements

**Found by** a model, which compared two versions on 400 machines. Another found the cause in the same logs.

**Showed.** Beside a night or an index build, the slowest 1% of statements took two to four times as long as in 0.8.0. Twelve machines did not show it.
The slowest were due in the five seconds in which the nodes pulled their last entries. A tick's median node then took 115 to 400 ms, and otherwise 45.

**Cause.** In 0.8.0 a node had 41 such pulls under way. Since then a pull gave up its place at its first bytes, before its first pause. So all 399 could run at once, and giving way to statements no longer slowed them.
A cluster of under 22 nodes has no such round. A build's own pulls had doubled too.

A node that leads nothing had the same fault in another place: it noted no statement, so its jobs did not give way to its own clients.

**Fix.** Beside statements a pull keeps its place to its end, and a build has half as many. A gateway's read counts as a statement wherever it is answered.

**Cost.** Nothing for a job that runs alone. These are one run each on 96 machines, with more traffic than the benchmark's connections could carry:

| | Before | After |
|---|--:|--:|
| 99% of reads beside the night, ms | 1,761 | 658 |
| Beside the index build | 725 | 580 |
| 99% of batches beside the night, s | 8.6 | 5.1 |
| The night, s | 41 | 46 |
| The index build | 59 | 67 |

On 400 machines, 99% of reads and inserts beside the night then took 472 and 1,071 ms, against 730 and 1,223 for 0.8.0. Each is one run, and one machine's links were faulty in both.

With no job, the slowest 1% were those of the first half second, in which the benchmark's clients log in. Why that was slower than in 0.8.0 was not found.

**Test.** `TestTheLastRoundHasFewPullsUnderWayBesideStatements`, `TestJobsGiveWayToAGatewaysReadsThatOtherNodesAnswer`.
