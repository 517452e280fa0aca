# Admission

## Problem

Nothing refused a statement, and only memory limited batches. On c35dbc9c, with three one-core nodes:

- After 40 s of batches at three times the peak of 41 a second, 3,950 waited. Two minutes later one a second got through, and 177 had been aborted as stalled.
- With rows of 1 MiB on nodes of 256 MiB, a write waited 89 s with no fault, while `status` said healthy. A flush waited for memory that was held by writes which waited for the flush.

## Decisions

- **Overload is a state, and not a length.** A short fixed line would refuse a burst, an election's backlog and a thousand patient clients, all of which work today. A long one keeps every wait near the clients' timeouts.
  So a line may be long until it has stood for 4 s and still grows. Then it is cut, and kept short for as long as refusals go on. Neither fixed limit was built.
- **Clients that leave are a second sign.** With a timeout of 1 s the line never gets 4 s old, though nothing is served in time.
- **A transaction is refused at its first statement or not at all.** Refusing two statements in three would let almost no transaction finish. Refusing BEGIN would let a careless script go on in autocommit.
- **The error is 1297,** which programs already send again. Its SQLSTATE tells it from an outage.
- **A turn lapses when later work overtakes it,** or nothing ends. By age alone, overload would let ever more in.
- **The limit on unfinished jobs stays.** It bounds the memory of jobs that wait for a migration, whose turns have lapsed.

## Figures

Goodput is what is confirmed in 5 s, or a batch in 10 s, as a share of the peak. Three times the peak was offered for 32 s to one-core nodes. Each figure is one run of 0904f47d, with five or six clusters side by side on 32 cores.

| Load | Turns | 3 nodes | 6 nodes |
|---|--:|--:|--:|
| Writes | 48 | 68% | 70% |
| | **128** | 76%; 83% with a night among them | 75% |
| | 256 | 77%, but 24 s to recover, in a run that lacked processors | |
| Writes; a node is killed | 128 | 62% | 63% |
| Batches | 32 | | 121% |
| | **64** | 108% | 185% |
| | 128 | No result in 95 s | |
| Batches; a node is killed | 64 | 103% | |
| Writes and batches | 128, 64 | 106% and 49% | 103% and 71%, with the elected meta killed |

With the chosen turns every cluster recovered within 5 s, and no patient read or write waited over 5.3 s. Batches pass 100% because more are loaded as one than while the peak was measured.

The goal was 80%, and writes miss it. In a profile, refusals took about 4% of a node. The rest was not traced. The thousands of connections that open in the first 4 s are suspected, and so is a store that has grown since the peak was measured.

## Wrong guesses

- Fewer turns were to save the watchers and keep-alives of slow commits. They lose more, probably in shared syncs.
- One queue was to do for all imports. A night was then refused in a flood of batches, so imports with a wildcard have their own.
- A detached job that outlasted its watch counted as work that had ended. Behind a held table, turns then lapsed only after 20 s.
- A flush that takes no turn was to end the freeze. On a crowded machine, one run of three kept all writes under 30 s. In the others the nodes' cores were mostly busy or taken, and writes waited up to 119 s.
  Their stacks showed seeks that read blocks, collections of garbage and ingests, and no wait for a turn. A Collect's turn now goes by its keys, which changed nothing that could be seen.

Not measured by themselves: that bulk work keeps its core for as long as it has just given it away, and that logins share one read of the accounts. With the first, a night of 1.6 s took 12.7 s beside three times the peak of writes.
