# What became of the bugs that were known at `60131d5`

A model listed them from the journal, the manual and the tests' skip lists. The verdicts are model-labelled. *Open* means that no fix has been tried, unless it says so.
*Limit* means that the manual states it and that no promise is broken.

| | Bug | Verdict |
|---|---|---|
| 1-4, 11 | Five answers that differ from MySQL's | No bug: [MySQL contradicts itself](mysql-contradicts-itself.md). |
| 5, 6 | Silent differences in every run of generated statements | [Those that were reduced](mysql-contradicts-itself.md) are fixed or MySQL's. The 325 of the sweep of functions were not gone through one by one. |
| 7, 8 | Six listed differences; a repeated hour | [The hour](bugs/repeated-hour-has-two-orders.md) and [DECIMALs in JSON](bugs/decimal-stored-in-json-loses-digits.md) are fixed. The rest stay in the manual. |
| | Collation weights; text parameters in ANY_VALUE, LAG and GREATEST; a long DECIMAL in JSON | Fixed: [weights](collation-weights.md) in new columns only, [parameters](bugs/text-parameter-in-a-function-counts-as-a-double.md), [JSON](bugs/json-decimal-prints-as-a-double.md). |
| 9, 10 | Last digits of DOUBLEs; whether a write fails on a row that it leaves alone | No bug: MySQL's depend on its plan and C library. |
| 12 | Engine tests that are left out | One bug, [fixed](bugs/line-end-before-an-integer-is-skipped.md). All were [run on MySQL](strict-tests.md#the-engines-tests-that-are-left-out). Open: three odd forms that only one of the two refuses. |
| 13, 14 | A wrong replica and its copy | [Fixed for lost rows, where an index can tell](bugs/wrong-replica-and-its-copy-outvote-the-right-one.md). Open without one, and for an old copy that lacks only updates or deletes. |
| 15 | The scrub's blind spots | [Fixed](bugs/scrub-starves-and-misses-cached-blocks.md) for jobs and cached blocks. Its comparison still misses locks, old versions and filters. |
| 16, 20 | Two disks of three forget a write; damage with no good copy | No fix: no copy of the write is left. A [lone node's old folder](bugs/putting-back-a-nodes-folder-empties-a-unique-index.md) is now noticed. |
| 17 | A catalog that is a moment old | [Fixed](bugs/catalog-that-is-a-moment-old-goes-unnoticed.md): some node now refuses it. [Old copies of all of a shard's nodes](bugs/old-copies-of-all-of-a-shards-nodes-go-unnoticed.md) are noticed too. |
| 18 | A given-up meta that still runs | [Refused while a node is silent](last-moments.md#a-second-catalog). |
| 19 | Holes in a meta's checksums | [The cut log and the members' records are fixed](bugs/holes-in-a-metas-checksums.md). Inner pages are still checked only at a start. |
| 21 | Exports that load other values | No fix: [the bytes cannot tell](what-a-file-cannot-tell.md). |
| 22 | A local file with the same size and time | [Fixed](bugs/file-rewritten-with-its-size-and-time-counts-as-loaded.md). |
| 23 | A store that lists in no order | No such store is known. A listing now [ends only where the store says so](bugs/error-in-a-listing-page-drops-files.md). |
| 24 | A copy leaves out later writes | Limit: it is of one snapshot. |
| 25 | Torn blocks, ignored flushes | Untested. |
| 26, 27, 46, 47, 59, 60 | Slow members make a job late | [Fixed](bugs/slow-coordinator-makes-job-late.md) for one slow node, and the strict test is back. See [what stays late](slow-nodes.md). |
| 28, 48 | Late aborts after many nodes are lost | [The clock outlasts restarts](bugs/restarts-keep-stuck-job-alive.md). Not run again on over 12 lost nodes, or on separate machines. |
| 29 | Coordinators that each last 30 s | Fixed in `88f9c21`, with a unit test only. |
| 30, 31 | No majority of metas; one down and one restarted | [No fix that never trusts an old disk](bugs/one-meta-down-one-restarted-holds-job.md). |
| 32 | Two damaged stores wait for each other | [Fixed where the logs can bring the third node up to date](bugs/two-damaged-stores-wait-for-each-other.md). Where they are damaged or cut, no fix is possible. Where loading them fails, it is open. [Waiting for a given-up node](bugs/damaged-node-waits-for-a-node-that-was-given-up.md) is fixed. |
| 33, 34 | Memory outside the budget | The cases that were shown are fixed. There is still no proof of a bound, and Pebble's metadata and socket buffers are not counted. |
| 35, 36, 38, 39 | Inserts beside a build; overload; slow syncs; the time of a rebuild | Matters of speed. [One attempt at 35 gained nothing](slow-nodes.md). |
| 37 | A full disk needs outside help | [Fixed above 128 MiB](bugs/full-node-never-gets-a-dropped-tables-space-back.md). Below, a limit. |
| 40-42, 44, 45 | One certificate, unsalted hashes, FILE, seeded defaults, one monitor password | Limits. |
| 43 | Privileges were patched one at a time | Fixed: [one owner, and a model](accounts.md). |
| 49 | Redone work and two slow replicas come on top of the 30 s | No fix possible for two slow replicas, since a write needs one of them, nor for lost work, which must be redone. Fixed: [two slow nodes of five or more are found](bugs/two-slow-nodes-excuse-each-other.md). Open: [the rest that stays late](slow-nodes.md#what-stays-late), and in the suites a job of minutes meets only a rolling restart. |
| 50 | Rows that no statement can read | [A dump reads them all](restoring.md). Restoring the longest on small nodes is open. |
| 51-53, 56 | 1038 on small nodes; files for each MiB; 1213 at a publish; refused SQL | Limits, each with an error that changes nothing. |
| 54 | DROP INDEX behind its CREATE gets 1091 | [Fixed](bugs/waiting-alter-loses-its-place.md). A momentary duplicate still fails a build. |
| 55 | A dump must end within an hour | [Fixed](bugs/dump-loses-its-snapshot-after-an-hour.md). |
| 57 | Space is not always given back | [Fixed for dropped tables](bugs/dropping-an-inserted-table-frees-no-space.md). A merge that was cut short still leaves its copy. |
| 58, 74 | Figures from thin or unchecked runs | Open: none was measured again. The manual says that the runs in its table of fleets were checked, and marks single runs there. |
| 61 | The test of many lost nodes passed before its fix | Fixed by `TestOutputsOfAllLostNodesAreGivenUpAtOnce`, which fails if one node goes to a round. The cluster's test still passes without the fix, so nothing guards the call itself. |
| 62 | The sabotage test waits for one write, not 200 | No bug: the judge must now catch it with less evidence. |
| 63 | The comparison with MySQL excuses much | Fixed for errors here alone, which now fail unless a value or the load explains them. Open: errors in MySQL alone and trailing zeros are only logged, and another plan of MySQL's still excuses an answer. |
| 64 | CI never compares generated SQL with MySQL | Open. CI has recorded answers only, and now says so. The comparison of imports had [broken unseen](strict-tests.md#what-ci-does-not-run), and is mended. |
| 65 | The engine's harness is lenient | Fixed for errors: each needs MySQL's number, and only listed setup may fail. Open: sums and row numbers may have another type, and the DDL, privilege and transaction suites are not run. |
| 66 | Suites skip silently | Fixed: CI lists what it skipped. |
| 67 | A hook lifts the limit on a count | No bug: a count that is given up changes only the plan. |
| 68 | A test that stopped a node and did not kill it | Fixed before `60131d5`. |
| 69 | A full catalog behind an unsettled load was no longer tried | Fixed: `TestCatalogThatFillsBehindAnUnsettledLoadRecovers`. |
| 70 | A stopping node's test does not reproduce its race | Fixed: `TestStoppingNodeConfirmsWhatItHasCommitted` stops a node after the commit's decision. |
| 71 | Guards that nothing proves | Fixed for a load's version. Open for the three that seem to save only space or time, and a new guard still needs its row in `test/mutation`. |
| 72 | What the fault check leaves out | Open. Single tests now have 12 and 24 nodes, but the seeded trials still lack large clusters, jobs of minutes, real merges, the scrub and upgrades. |
| 73 | CHECK TABLE shares the page decoder and joiner with a build | Open. |
| 75, 76 | Two tests that failed once | Open: [not seen again in 105 runs](bugs/tests-that-failed-once.md), and no cause is known. |
| 77 | A node that never served after a power loss | Open. Its binary had been rebuilt in mid-run across a renamed field, which would explain it, but that was not shown. |
| 78-85 | Single stalls and slow runs, most on separate machines | Unexplained. |

## Statements of the manual that contradicted each other

| | Verdict |
|---|---|
| A label never loads twice, but is forgotten | After TRUNCATE no row is left to double. Forgetting after 110,000 imports is [fixed](bugs/label-is-forgotten-after-110000-imports.md). |
| An earlier transaction sees none of an import, but READ COMMITTED does | Misworded: it holds of a snapshot. |
| Writes wait for a correction, but get 1213 | Open: only an autocommit statement waits, and for 50 s. |
| None is turned away, but some get 1038 | [Fixed behind a working statement](bugs/small-query-is-turned-away-behind-a-slow-one.md). Behind a quiet transaction it is open. |
| What INSERT refuses is a bad row, but `1,234.50` loads | No wrong row: the manual lists the further spellings that a file may use. |
| 640MiB serves any row, but its dump may not restore | [Fixed](restoring.md). |
| KILL gives 1317 or lets an import succeed, but also gives 1180 | No conflict: 1180 says that only the wait has ended. |
| A store opens only if whole, but a power cut can lose the record's last seconds | Open: it takes a power cut and damage to that very tail. |
| One down and one restarted waits, but five metas bear it | Both hold, of three members and of five. |
| At most 30 s late, but redone work comes on top | Open, as 49. |
| All resume once a table is dropped, but not below 128 MiB | As 37. |
| `--memory` is the most, but socket buffers come on top | Open, as 34. |

The manual's other caveats that excuse a loss, a wrong answer or a hang are those of 7, 13 to 20, 22, 24, 25, 30 to 32, 37, 49, 50 and 55.
