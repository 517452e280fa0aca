# Finding the files that a manifest names

**Problem.** A plan needs each file's size and version. A manifest gives at most the size, and may name 80,000 objects in a folder that holds a year of nights.

| Option | Requests for such a night, by arithmetic | Verdict |
|---|--:|---|
| One for each name | 80,000: 25 s at 20 ms and 64 at once | Not built. It would nearly double the import. |
| List the names' common prefix | 80, or 29,000 in a shared folder | Not built. It grows with the folder's age. |
| One page at each run of 500 sorted names, and halve what the page lacks | 160; twice the names at worst | **Chosen.** It assumes no order, since only a single name's own listing can show it to be missing. |

`BenchmarkManifest`, behind 20 ms of latency on a heavily loaded machine, mean of three: 2 files took 0.27 s by manifest and by wildcard, and 8,000 took 17.7 s against 19.3 s.
The test's own server set that pace.

**Order.** Files keep the order of the statement's URLs and of the manifest's lines, so that `FROM 'night/*', 'fixes/*'` lets the fixes win under `on_duplicate`.

**Trust.** A manifest in an object store may not name a local file. Whoever can write to the bucket is not always who may read the nodes' folders.
