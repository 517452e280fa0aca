# The simulation died once of a pointer to a free object

**Open.** The cause was not found, the crash did not repeat, and nothing was changed. So no test shows it.

**Found by** a developer (a model), in one run of `TestEachGuardIsNeeded/no-queue-order` in `test/simulation`, on `9c1e33df` with Go 1.26.8, no cgo and 22 threads.

**Showed.** `fatal error: found pointer to free object`, from the background sweeper. The report lists every slot as unmarked, which is a fault of Go's report (golang/go#80799), so the object is unknown. The rest of it says:

- The span has 504 slots of 16 bytes, so its objects hold no pointers.
- `freeindex=0`: nothing had been allocated in it since its last sweep.
- Its last 14 slots were free. A write past its last object would have had to go 288 bytes to reach the collector's marks, so the first guess, a small overrun in assembly, fits badly.
- Its first slot was free. A pointer just past the end of the span before would fit. So would a stale or damaged pointer, or an object that the collection before had missed.

**What was tried.** None of it showed anything.

| Suspect | Check |
|---|---|
| Misuse of `unsafe` | 200 s of `TestSchedules` with `-d=checkptr` and `GOGC=20`. Every type in `pool.Slices` is free of pointers. |
| A pointer past an object's end, or a write there, in any library | A runtime patched through `-overlay`, as below. The simulation, with its mutations, ran through 15,000 collections on it, 5,800 of them in `no-queue-order`. The short tests of 13 packages of the data plane passed on it too, among them all that have assembly. |
| A stale pointer | The same, and 3,400 collections with the check for free slots but no padding. |
| A data race | About 50 minutes on two cores with `-race`: every schedule test, 128 more schedules with `GOGC=25`, and 35 guards and `no-queue-order` with their mutations. `mutation.Rerun` turns cgo off, so a copy of it was changed for those. |
| A missed mark | 1,000 collections with `GODEBUG=gccheckmark=1,clobberfree=1`. |
| Assembly that overruns a buffer on the stack | Breakpoints showed that the simulation reaches at least 20 of the project's routines, and their stores were read. Guard pages before and after the output, for 0 to 300 values and each width, held for `lanes.Pack`, `Unpack`, `Rebase` and `Narrow`, `columns.AppendHashes`, `bitpack.Pack` and `Unpack`, and the Bloom filter's `InsertBulk`. |
| golang/go#81612, by which 1.26.8 miscompiles `&s[i].field` of a slice that `append` built on the stack | A search of the typed syntax of the program, the simulation and all that they import found only the case planted for it. |

The patched `mallocgc` gives each object without pointers 16 known bytes after its end, and its size in the slot's last word. Objects of 512 bytes must stay aligned to that. Before each exact call of `tryDeferToSpanScan`, the collector throws if the pointer is to a free slot or past that size. The sweeper checks the known bytes of each dead object. A planted pointer and a planted write were both caught.

**Not ruled out.** The other runs took about 20 minutes on a crowded machine, most with two threads, so they exclude only what happens often. Left are a rare path in a library, a rare data race, or one in assembly, which the detector does not see, a pointer past the end of an object that holds pointers, and a fault of Go or of the machine. No wrong row was seen, but nothing shows that the program is safe from it.

**If it comes again,** keep the whole output. To make it name the object, overlay `runtime/mgcsweep.go` so that `reportZombies` reads `markBits{&s.gcmarkBits.x, 1, 0}` in place of `s.markBitsForBase()`.
