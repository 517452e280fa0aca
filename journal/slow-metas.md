# Restarting a meta on slow disks

One insert stalled for 21 s while a meta restarted on overloaded guests. Nothing else was known of it.

## Finding it

Three metas and three nodes served steady inserts, while a script ended one meta after another with SIGTERM or SIGKILL, the elected
one more often than not, and waited for `bulkhead status` each time. The machine's load average was 80 to 300 throughout.

| Guess | Tried | Slowest statement |
|---|---|---|
| A rare race | Over 400 restarts, on all cores, on two, and on one shared with two busy loops | 2.0 s |
| Stolen CPU time | Over 350 restarts, with each machine frozen at random for up to 1.2 or 2.5 s | 10.4 s |
| Slow syncs | Each `fdatasync` of the metas delayed by `strace -e inject=fdatasync:delay_enter=400ms` | 23.6 s |

The second guess was wrong, but gave the clue: its four clusters had their worst stalls in the same seconds, and they shared only a disk.
From the second on, half of the clients logged in for each insert. That the first stall had this cause is likely, and cannot be shown.

## Three loops

No one timeout is 21 s. Three short ones each made more of the work that had set them off.

1. **Raft's election timeout, 500 ms.** etcd answers no heartbeat while it syncs, and a change of members takes it three syncs.
   With the third meta away the leader depends on one follower, so it stepped down, and the election was more syncs.
2. **The alarm for a hung disk, 2 s.** Reads wait while etcd commits its database. The alarm then wrote a key and ended the term, and the next term wrote again.
3. **A transaction's pin, after 1 s.** A statement that the catalog held up pinned its snapshot, and released it: two writes, which held up the
   next statements. At 700 ms a sync this went on for minutes after the restart. We found it last, and had blamed etcd's batching.

## What changed

Raft's timeout is 3 s. A follower stands sooner when the leader's *process* doesn't answer a call that needs no disk, and only the pre-vote
of a majority lets it win. So a dead leader is replaced sooner than before, and a slow one later. The alarm is at 6 s, and pins wait for an eighth of the retention time.

| Slowest statement (restarts) | No delay | 200 ms | 400 ms | 700 ms |
|---|---|---|---|---|
| 0.2.0 | 1.6 s (190) | 5.8 s (12) | 23.6 s (4) | Over 50 s (1) |
| The first two changed | | 6.1 s (13) | 12.3 s (3) | 11.9 s (3) |
| Those, and etcd commits every 2 s, not 0.1 s; dropped | | 8.0 s (14) | 8.9 s (4) | Never ready again (1) |
| All three changed | 0.5 s (83) | 5.7 s (21) | 7.8 s (12) | 12.3 s (9) |

Runs took 200 to 420 s, so the counts also show how soon the cluster was ready for the next restart. They include the first
restarts, which put the delay in place. What remains is the syncs of an election and of three changes of members, one after the other.

The costs: a meta whose disk hangs keeps its place for 6 s, not 2. And etcd has no call to start an election, so the meta hands
Raft the message that its timer would. etcd's default of 1 s alone would have doubled the stall after a kill ([figures](timestamps.md#who-is-elected)), and is still less than three syncs of 400 ms.
