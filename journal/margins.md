# How near the tests come to their limits

**Problem.** CI refused three hand-ins, each for another test, and none of those had failed here. A test that passes says nothing of how nearly it failed.

**Choice.** The fault and memory tests note the share of their limit that they used (`test/margin`), and CI prints the nearest twenty. The nearest were then looped on 17 cores,
beside other work that kept the load average between 50 and 240. No limit, seed or load of a test was changed.

## Memory

Peaks are in MiB, with the number of runs in brackets. The load was not the same in all: the runs before met more of it, and the last change was measured at 80 to 90 on both sides.

| Test | Limit | Before | After |
|---|--:|--:|--:|
| `TestManyFilesStayWithinMemory` | 200 | 187 to **217** (9) | 155 to 162 (15) |
| `TestTheMostBadRowsStayWithinTheMemory` | 256 | 234 to **265** (13) | 193 at most (14) |
| `TestSelectOfLongRowsStaysWithinMemory` | 256 | 223 to 255 (40) | 196 to 212 (15) |
| `TestJobsOnLongDefaultsStayWithinTheMemory` | 256 | 239 at most | 200 (1) |
| `TestAFullQueueOfJobsLeavesMemoryToRunThem` | 216 | 174 to 190 (40) | 151 to 174 (14) |
| `TestAllTheConnectionsThatANodeAllowsCanSendAtOnce` | 384 | 338 at most | 313 (1) |

In one run of all the other tests of memory, none passed 78% of its limit.

Most of the gain is one change: [the program had outgrown its share](bugs/the-program-outgrew-its-share-of-memory.md). That left the test of many files at 160 to 195 in 28 runs.
Its spikes all came while four transactions entered files in the ledger, which no budget counts. A node now runs one for each 128 MiB, up to four, and waits for the collector before each.
The smallest node was no slower for it: 9 to 16 s for the test, and 12 to 19 s before.

## Faults

One run of the fault suite had 111 trials, and one of `test/disks` followed.

| Nearest trial | Took | Limit |
|---|--:|--:|
| A coordinator in a crash loop, under a long index build | 22.1 s | 46.8 s |
| A shard loses its majority, which aborts the job after 45 s | 50.4 s | 120 s |
| A full disk on a builder that has no replica | 12.5 s | 30.2 s |
| Most disks are full | 43.0 s | 120 s |
| [A coordinator on a slow link](bugs/calls-stay-with-a-slow-node.md), in 24 runs of its own | 9.5 s, and 28.8 s before | About 31 s |

None of the others was near enough to loop.

## What this does not show

- Only jobs' times and nodes' memory are noted. Counts of calls and round trips, and the time that a test waits for something, are not.
- `TestABatchThatIsTakenOverJoinsAGroup` and `TestBatchesThatAreLoadedAsOneStayJobsOfTheirOwn` each failed once on earlier code. Both passed 24 runs beside load, and their causes stay unknown.
