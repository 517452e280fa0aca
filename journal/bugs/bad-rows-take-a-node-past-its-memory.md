# Bad rows take a node past its memory

**Found by** a tester (a model), part "files". Script: `bad-rows-take-a-node-past-its-memory`.

**Showed.** A file of bad rows with `max_bad_rows = 100000` takes several times the memory.

**Cause.** Each task may gather that many, outside every budget, and the coordinator gets the lists of all that run at once.
The one list that counts then passed through four copies of its whole length.

**Fix.** A task lists 1,001 bad rows and counts the rest. The coordinator runs again only the tasks whose lists it needs, up to the most that a job
allows; the plan's first task lists all at once. Causes after a task's first 1,001 are cut to 160 bytes. Lists are packed a part at a time,
for the reply and for the catalog. A task that meets many bad rows waits for the collector when the heap is near its limit.

**What failed.** Counting alone left peaks of 250 to 290 MiB on a node of 256, from the copies. With those gone, one run in six still
reached 259, from the garbage of ten cores that spelt out causes.

**Cost.** A task with over 1,001 bad rows is read twice. If one piece of a cut file, not the first, has too many by itself, the import fails only once
the other tasks have run. An import that fails lists as many bad rows as before, but they may be the first 1,001 of several tasks.

**Test.** `TestTheMostBadRowsStayWithinTheMemory` (2,244 MiB before, 216 to 220 in ten runs after), and `TestBadRowsAreListedWholeOrTheJobIsRefused`.
