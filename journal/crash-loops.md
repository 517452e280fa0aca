# Crash loops

## Problem

Fault trials struck once, on jobs of a second or so. Three ways of holding a table beyond two minutes needed more than that.
Each has a test in `test/faults/crashloop_test.go`, on three nodes of one busy machine.

| Test | At 35c4354 | At d2ea0c2 |
|---|---|---|
| The coordinator is killed 0.5 s after it serves, and restarted 1 s later | still running after 120 s | succeeds; the test takes 19 s |
| A stuck job, a 15 s stall limit, and the nodes restarted in turn | still running after 30 s | aborted; the test takes 21 s |
| Four imports in a queue, and two nodes dead | the first fails with `not_leader`, and each then waits in turn | all fail with `unavailable`; the test takes 70 s |

## Decisions

Only the chosen options were built, so the others have no figures.

- **A restart ends a node's claim on its jobs.** A restarted node took its job back at once, since that beat waiting for
  its lease. But a quick restart renews the lease, so no other node ever got a turn. A job now records its coordinator's
  incarnation, which is as quick: the next node sees the new one as soon as the process joins.
- **Redone work is not progress, at first.** Counting only work beyond the furthest point of earlier coordinators would abort a
  healthy job that must redo minutes of a lost node's tasks. Counting all of it was the bug. So redone work counts once a
  coordinator has lasted half the stall limit. Every coordinator in turn lasting just that long can still keep a job alive.
- **Queued jobs probe the shards themselves.** Failing the queue along with its holder would also fail it for the holder's own
  stall. Judging majorities by leases, on the elected meta, would miss nodes that reach the metas and not each other.
  The price is one call for each shard and waiting job every 10 s.

## Counts that outlive their owners

- **The stall and the outage are stored as lengths, not as times.** A stored time would compare two machines' clocks, and would blame
  a job for the minutes in which no meta served. A new coordinator probes for at least 8 s, since the last may have been cut off.
- **A job goes back to a node that has had it and has restarted.** A rolling restart then takes it over twice at most. A random successor
  would still be hit about ln(nodes) times, and three hits in a minute abort a job whose redone work does not count. Choosing the node with the
  most starts would choose one that keeps crashing. Neither was built.
- **A handover is one write.** The first version reported the count of handovers and then named the successor. On a link of 1 Mbit/s such a
  handover took 11 s, and a fault trial was late.
- **Redone work counts for four coordinators in a row** that get no further. Without a bound they could keep a job alive that would hang further on.
