# Backlogs

## Problem

An outage of half a minute leaves hundreds of jobs and thousands of statements waiting. Each waiter made every other dearer,
so past some length the cluster served fewer than arrived, and never recovered.

## Decisions

- **A waiter keeps its coordinator, but sleeps.** It wakes for its own record, and for one ticket ahead of it. A node probes the shards,
  doubts its own links and misses the metas once for all its jobs. Jobs with no coordinator at all would take less memory,
  but lock waits, outages and reading ahead would each need a second owner. That was not built.
- **Lines, not timeouts.** A call waits in its node's line for as long as the metas answer those ahead. It used to leave the line after 30 s, and race.
- **The limit on jobs counts the whole cluster's,** since one node may adopt them all. The refusal is 1205, since 1297 from a write of the catalog means that the outcome is unknown.
- **The limit on connections stays.** Lowering it to a third would have been one line. Connections were made smaller instead.
- **Deaths are counted, and not diagnosed.** A process that the kernel kills for its memory looks like any other that is killed.

## What was not enough

- With only the calls bounded, 1,200 waiting imports survived a crash, but a queue under steady arrivals still fell from 14 batches a second to none.
  The first in line kept losing to newcomers, and each try decoded the whole queue.
- Smaller connections alone took a node from 840 MiB to 640, and it still never caught up.
- Turns that always ended after a second let every statement in, during an outage of the metas or on starved processors.
- With that mended, a thousand waiters still cost a fifth of the throughput. Each makes two writes in joining. Hence the extra seats.

## Clearing a backlog at 70% of the load

48 nodes on four cores lose a zone, then a node for 35 s, then the elected meta for 20 s, during an index build. Batches come at 70% of what the two zones have just carried.
Statements always recovered within 20 s. The batches met three narrow places in turn, each a write of the catalog that only one node can win at a time.
Each row is one run, and has the changes above it.

| Change | Offered, a second | Afterwards |
|---|--:|---|
| None | 13 | 8 a second, in groups of five that filled the cores |
| Groups wait for a backlog, and a look for orphans copies no job | 12 | 6 a second. Claims still went one by one, among a crowd of submissions. |
| Batches join the queue and claim side by side, and submissions back off | 11 | The queue was gone in 40 s. But only 10 a second got a job's id, so 400 statements went on waiting. |
| A node submits its waiting imports in one write | 11 | Up to 36 a second. New batches were prompt again 63 s after the last restart. |

One write cannot claim for several batches, since a claim's revision names its load. So each claim stays a write, and only stops writing a key that the others read.
In the runs above a batch could then claim before an earlier one. The simulation refused that, since waiters go in order of arrival. So the meta holds a claim until the tickets ahead of it are gone, and its commit requires that.

With the order kept, the trial failed again: 15 a second against 11, and batches still took 14 s after two minutes. Two more causes showed in shorter runs.

- A group took 0.7 s to load, but up to 6 s to win each of its two writes from the stream of claims. Once it has lost, the meta now holds back the commits that would beat it again.
- The seats then never filled, so nobody queued, and 276 batches raced for a free table at 10 a second. A batch that loses in a crowd now joins the queue.

With both (6e39ff5d), batches were prompt again 61 s after the last restart, and no node passed 200 of its 400 MiB. That run offered 8.4 a second, since it had measured only 12.
A second run offered 12 a second, which was 76% of what it had measured. That took 80 s and 245 MiB. In both, the table agreed with what the clients had been told.

It has a price. With 32 batches under way and no backlog, the two zones carried 16.6 and 17.7 a second, against 22.9 and 19.4 on 3e563852, run in turn. The back-off is suspected, but the two builds differ in more.

The first back-off slept after its snapshot was taken, so whoever had lost once lost again. That cut what the cluster carried by over half, and with it the load of the trial, which then passed.
