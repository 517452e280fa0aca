# A full queue leaves too little memory

**Found by:** CI, on `4b572a34`. `TestAFullQueueOfJobsLeavesMemoryToRunThem` saw 224 MiB, where it allows 216. I could not reach that here: the same code gave 200 to 207.

**Cause:** The test had been near its limit twice before, and each time the bound on jobs was lowered. What a waiting job held was never cut for long.
Its six goroutines took 107 KiB of stack. The main one was 17.7 KB deep, nearly all in copies of the job's record, and Go shrinks a stack of 64 KiB only below 16.
Each file of ten bytes also took the cutter's half megabyte, which then stayed in the pool, and each throttled job parsed the kernel's account four times a second.

| Change, each on top of the last | Stack for a job, KiB | Peak, MiB |
|---|--:|--:|
| None | 107 | 200 to 207 |
| The claim returns a pointer, watchers wait in small frames, timelines share a reading | 40 | 195 to 201 |
| No cutter for under 1 KiB of text | 40 | 190 to 199 |
| Two watchers are timers, and the detached job's watcher lets go of its statement | 32 | 177 to 190 |

**Wrong guess:** that the stacks were the whole of it. They saved 35 MB and the peak fell by 6, since the collector let the heap grow into the room.

**Test:** `TestAJobThatWaitsKeepsLittleOnItsStacks`. The test that failed is unchanged, as is the bound on jobs.
