# What many files cost

With the new ledger, 80,000 local files of 20 rows took a node of 256 MiB four times the CPU of 0.7.0, and past `--memory`.
The profile gave half of that CPU to the collector: 240 MB were live under a limit of about 165. Most of the rest of the excess was the shards' check that each mark's key is vacant.

## Each change

One node, 4 shards, a table with a given key. The machine was overloaded, so only CPU seconds and peak memory mean anything, and those vary by about a tenth. Builds ran two at a time. Each row has the changes above it.

| | CPU, s | Peak, MB | With no key: CPU | Peak |
|---|--:|--:|--:|--:|
| 0.7.0 | 21.2, 21.7, 23.1, 25.9 | 235 to 244 | 23.7, 26.2 | 255, 244 |
| The ledger as it came (profiled) | 102.4 | 352 | | |
| Local files are read once, not twice (`a979edb5`) | 65.4 | 312 | | |
| A task's findings stay packed, and the guard copies none (`c7ffb596`) | 49.7, 44.4 profiled | 256, 266 | | |
| Marks are entered in the order of their digests (`0657b30a`) | 32.9, 32.5 profiled | 250, 255 | | |
| Workers forget their tasks' files, half as many digests are sorted together, a blind commit looks nothing up (`b97c0e31`, `99a9153b`; not measured apart) | 19.1, 19.7, 19.8 | 231 to 233 | 33.6 | 281 |
| A smaller search for twins, and a wait for the collector before each commit (the wait was dropped) | 19.7 | 235 | 30.7, 31.2 | 274, 275 |
| Idle buffers are freed before each round of marks (`cedf39e4`) | 15.3, 15.9 | 234, 236 | 18.9, 19.2, 22.2 | 235 to 244 |

The limit is 262 in these units, which are thousands of KiB. With 2 GiB, where the collector matters little, 0.7.0 took 10.8 s and `99a9153b` 9.7.
Part of that lead is that 0.7.0 read local files a second time to sum them, which it did not do in an object store.

## What was learnt

- **Near the limit, live bytes are CPU.** Saving 20 MB saved more time than any faster code.
- **The order of the marks.** Digests are random, so in the files' order each commit went to every shard of the ledger, and each shard read again all the blocks that earlier commits had written.
  Sorting all of a job's marks would need them all in memory. Rounds of 32,768 bound that, and each commit of a round covers an eighth of the digests' range. A round's Loads follow its marks, which tell whether they are news. A small job still takes one commit.
- **Equal files were quadratic**, by reading and not by a measurement: each had its own mark under one digest. Now all but the first 16 of a round share one that spans their origins, and each keeps its name under a digest of content and name.
  The span may cover other files of the same job, so a further copy can be refused while only those have rows left.
- **A wrong guess:** that the size of the records mattered most. Their format is unchanged, at about 400 bytes a file before compression. Over half of that is digests and samples, so 200 would take fewer ways to recognize a file.

## Not measured

A fleet, an object store, and the ledger's share of the main job's CPU. At `0657b30a` the coordinator spent about 3.5 s on the ledger of these files, assists to the collector included: 0.5 s in one goroutine and the rest in four. The shards spent about 4 s on one replica.
Marks are still entered only once all tasks are done, beside the build.
