# Before and after a mistaken DELETE

AS OF could mend a mistaken DELETE, but nothing said who had run it or which time to ask for. `sql_safe_updates` got 1235.

## The audit line

It is written when the statement ends, since only then are its rows counted. From 100 rows on, a line costs little beside the write. An unknown outcome gets one too.
A node that dies mid-statement leaves none, though a job's record outlasts it. A line before every UPDATE would close that gap, and would log all of an application's traffic.

`as_of` was at first the node's clock at the statement's start, which cost nothing. That was wrong in two ways. A write that waits or runs again changes rows that came after its start, and AS OF then lacks them. And a node's clock need not be the metas'.
Now the elected meta names the last time before the commit, or before the job's end. That takes up to two calls after each such write. If it cannot, the line has no `as_of`.

## sql_safe_updates

The planner knows whether an index narrows a scan, so it has the rule. But a large write may become a job that the planner never sees, and a sample can end the transaction before it is planned.
So such a session plans each UPDATE and DELETE once before choosing. `no-safe-updates-for-jobs` in test/mutation shows the whole table going without that.
MySQL goes by the plan that it chose, so a small table can fail where a large one passes. Bulkhead asks only whether an index could serve.

## The reply to an import

A job's row has 37 columns, which programs read by name and by position, so none could go. The `mysql` command says in its login both its name and whether it reads a terminal. Only then is the reply narrowed.
