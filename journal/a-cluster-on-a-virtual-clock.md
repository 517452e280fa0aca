# A cluster on a virtual clock, and a model of every pair

## The problem

The last round of growth brought 225 bugs, and most came from two features together. Random faults found few of them.
The fault tests ran on the wall clock, so a busy machine failed them, and a real hang hid among those failures. The seeded [simulation](simulation.md) plays its own coordinator, so it never runs a job's real code.

That entry rejected `testing/synctest`, because a seed would not repeat. It still does not. But what we lacked was not repetition: it was timeouts that mean the same on any machine, and minutes that cost a second.

## The cluster (3a35ac0b)

| Question | Options | Chosen |
|---|---|---|
| How a member gets its network | A package variable, as in the first trial; an overlay of the standard library; a field of its configuration | `node.Host`, whose zero value is the real machine. An overlay would have reached etcd's peers and every `fsync`, but tests another runtime and rebuilds every package. It was not tried. |
| How a member crashes | Goroutines cannot be killed | Mute its network, copy its folder, and cancel it. It winds down against the old folder, and the next start gets the copy. |
| The disk | Pebble's `MemFS` with `CrashClone`; real files with an undo log | Real files on tmpfs, since staging, hard links and etcd open them by other ways. Only what goes through `vfs.FS` can be lost. |
| When power fails | At a quiet moment; with slow syncs; within a sync | Within the next sync. At a quiet moment the log has nothing unsynced. Pebble holds mutexes across some syncs, so slow ones would stop the clock; that was reasoned, not tried. |
| Globals | One copy for each member; one process for each cluster | A child process. Pools of goroutines and timers belong to the first bubble that used them, and a bubble cannot end while goroutines are left. Members share `compat.active` and the hooks, so upgrades stay on real processes. |

An import of 10,000 rows with a lost member and two virtual minutes takes 1.2 to 1.8 s.

A goroutine that waits for a `sync.Mutex` stops the clock. A search for locks that are held across a wait found about fifteen, and they became `wait.Mutex`: one atomic add without a rival, and a channel with one. Its cost under contention was not measured.

What went wrong on the way:

- A restarted meta hung in 4 of 24 runs. The process that inspects its database left the file mapped, and the kernel freed that lock a moment after the exit. In that moment 20 virtual seconds passed. The inspector now closes the file, and 40 of 40 runs passed.
- `sync.OnceValues` or `sync.OnceFunc` around a call stops the clock as a mutex does. The search had missed both, and one showed only after about 900 seeds.
- A node that was stopping spun for 1.5 s while it timed its link, since each echo failed at once. On a virtual clock that is for ever.
- The watchdog took a busy goroutine for a deadlock, probably because Go takes a goroutine out of its bubble while it assists the collector. It now counts those as at work.
- A cleanup that exits hid the test's own panics.

## The model (be5ff433)

Porcupine wants one moment for each operation. But a DELETE or a copy reads one state and changes a later one, and an import must wait for some earlier work. So the search is our own, in about 300 lines.
Each row has its true identity and its importer in the model alone. An import is *later* if it was sent 0.2 s after the other statement. Only a virtual clock makes such a bound safe.

| Search | Result |
|---|---|
| All orders of every round | 1 of 32 seeds used up its minute of processor time |
| The first order, going back only if a later round fails | 2 of 60 did, in a mix that was heavy in copies and swaps |
| Also remember each snapshot by itself, not each combination | 1 of 34 did. It had four unknown outcomes, whose rows went into truncated tables. |
| Also try "it never happened" only at the end, and give up after 200,000 results | Kept. Of 148 seeds of all operations it gave up 3, which are skipped and do not count as passed. One had seven unknown outcomes on one table, and one a backup among ten writers. |

Two seeds in 100 then raised a false alarm: what a racing or interrupted backup had saved showed only rounds later, beyond what the search tries again. The round itself now reads that.

Computing takes no time, so a job is over in 20 ms, and at first few operations met: about five overlaps for each pair in 720 rounds. Holds at test hooks, waves of starts, and slow folders in the object store stretch them.
Pairs that chance misses are then played by themselves, so that the check of coverage does not rest on luck.

### What it notices

Guards of `test/mutation` were taken out, with 10 seeds of 8 rounds of the operations that each concerns. The second figure is from after busy keys and slow folders were added.

| Guard | Seeds that failed |
|---|---|
| `no-write-in-the-way-of-an-undo` | 10 |
| `no-wait-for-rivals` | 7 |
| `no-hiding-of-later-rows` | 4 |
| `no-rivals-of-a-group`, `no-check-of-removed-rows` | 3 each |
| `group-mixes-keys`, `no-turn-to-publish-an-index` | 1 each |
| `no-wait-for-takers` | 1, then 2 |
| `no-line-for-on-duplicate`, `no-catch-up-under-the-freeze` | 0, then 1 each |
| `no-line-for-a-job` | 0 both times; 6 with only DELETE jobs and batches, in 12 rounds |

So one run of CI can miss a bug that needs three operations. Run many seeds, and aim `-only` at what has changed.

Before the new order had landed, it reported batches that waited for removals, and a backfill that changed a later import. Between the redesigns it found two copies that doubled rows side by side,
and a `skip_loaded` that replaced a rival's rows instead of skipping its file. In the new order it found a LOAD DATA that passed a waiting TRUNCATE as a transaction, and so lost its rows. That now waits.

The model was wrong more often than the product. It had to learn that a reload may be published before the plain import that it repeats, that a label attaches without waiting,
that an import may be refused for one key while a DELETE has another, and that a removal may leave the rows of a later INSERT's job.

## What the lock cost

`wait.Mutex` was thought to be free, since it is without a rival. But it hands the lock to its first waiter, and all others queue while that
one wakes. On 32 cores at `6baf66cb`, a night of 20 million rows took 3.3 to 3.6 s against 1.8 to 2.4 at `40f03082`, and an index on two
nights 2.7 s against 0.9 to 1.1, in three alternating runs. All of the loss was in encoding, with little more CPU. In one run of 3 million rows, a
`sync.Mutex` in its place took that phase from 0.48 s to 0.19. So the lock now hands over only in a test's process.

The watchdog once took the checker's own search for a member that spins. The search now lets the clock move as it goes, within the same bounds.
