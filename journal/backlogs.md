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

## Still open

48 nodes on four cores lost a zone, then a node for 35 s, then the elected meta for 20 s, during an index build. Batches came at 10 a second,
70% of what the cluster had carried without that index. Statements recovered within 20 s, the build succeeded and no job failed.
But only about seven batches a second were published afterwards, so the queue still grew after two minutes.
Only 15 of 128 seats were taken. So the likely cause is that waiters claim, and plan again, strictly one after another.
