# How long a node is behind

## The problem

[A starved node](bugs/starved-node-keeps-its-leads-work-and-replicas.md) answered the metas in time, and fell minutes behind its shards. When a zone died, those needed it.

Two models showed it. One has six processes in three zones, with 200 writes and three batches a second, and one of them stopped for all but 3 ms of processor time in each 100. The others use a quarter of a core.
Its machine had two to five times more work than cores, so its figures are rough. The other is on the virtual clock, where one node pays 20 ms for a command and 0.5 ms for a message, in slices of 10 ms.

## What each step gave

These are the slowest statements after the zone's loss, in seconds. Each row adds to the one above. The virtual model's messages cost 1 ms until the last row.

| | Processes | Virtual clock |
|---|---|---|
| Before | 18.8, 17.3 | 74, in the last row's model |
| A verdict by the age of unapplied entries, which outlasts the lag. While logs trail, a run of 32 entries each half second. | 9.8, 3.9, 14.7, 17.2 | |
| A slow node comes last in elections, and its leader waits for it | | 37 |
| Runs of eight, which resume one at a time and double each second | | 8.5, 13.9 |
| They double every 4 s where a majority needs the node. Trailing logs count for the verdict. | | 6.7, 6.7, 4.1, 3.4 |
| The same, with messages of 0.5 ms, and only while a quarter of the logs trail | 3.1, 4.0 | 1.9 to 3.9 in eleven runs, ten of them before the last rule |

## Options

| Option | Outcome |
|---|---|
| The node times its own unapplied entries | Kept, but not enough. A node that reads its messages late does not know what is committed, and the verdict took 25 s. |
| The leader says whose log trails | Kept, as a flag on its messages. It blames a prompt follower only for what a majority has, since a starved leader hears every answer late. |
| The node times its queue of messages | Not built. Much of that lies in the kernel and at the sender. |
| A longer wait after each relapse | Not built. One number does both that and the move of replicas: the time behind, less a twentieth of the time since. |
| The node counts as away | Not built. A zone whose only node is away counts as lost, and another would get two replicas of a shard. It counts as a full disk instead. |
| Its replicas move after 60 s | Not chosen. A night and an index build can take that long. |

## Wrong guesses

- **That a run every half second is next to nothing.** On a starved node 32 entries took longer than that.
- **That stopping the applying is enough.** Once the logs had caught up, all twelve replicas began a run at once, and the logs fell seconds behind again.
- **That one trailing log is a reason.** It may wait for a lost file, and would have stopped all others for good.
- **That any absence excuses five minutes.** A tester (a model) starved a node until it lost its lease for a second now and then, and it was never blamed.

## What stands in the way

- **A node that cannot keep up even its logs** [still holds its shards up](bugs/shard-waits-for-the-log-of-a-starved-node.md).
- **The first seconds.** A leader that becomes starved held statements up for 6 to 15 s on the virtual clock, and 2 to 6 s among the processes, until the verdict came.
- **A node that is starved only after the zone has gone** is not blamed for its logs, since no majority is ahead of it. Only its applying and its polls show it.
- **A leader whose clients wait for each answer** stays under 3 s behind. A tester (a model) saw one lead for three minutes with no verdict.
- **A new meta forgets the arrears,** unless the node is overtaxed. On 400 machines the starved node so got its leads back for 35 s, and the only statements of over 10 s came as it was called slow again.
- Moved replicas go to many nodes, so their two partners send more packets.

## Other reports of lateness

All ran on the same crowded machine, with three metas.

| Report | Now |
|---|---|
| A night's correction did not end beside six small ones a second | 300,000 rows took 2.1 s alone, and 2.4, 2.7 and 8.7 s beside those. |
| 99% of batches that replace rows took 17 s | 0.8 s. Batches that nearly all share a key take a tick each, so six a second queue up. Beside 100 updates a second of those keys, half were refused after a minute. |
| One of 20 imports with `'update'` took 98 s | They take turns, and each costs about a second of processor time, whether 1, 5, 20 or 60 wait. The last of 60 took 24 s. |
| Two drains took 80 and 110 s beside jobs | Eight took 8 to 17 s. |
| An INSERT waited 41 s beside the loss of a node and the elected meta | In 17 such faults, by kills and pauses, the slowest of 15,000 took 2.3 s. The report stays unexplained. |
| A gateway's lost call aborts its loader's tick | It does, which fences that loader and costs the others one tick. A client that leaves or is killed does not cause it. |
