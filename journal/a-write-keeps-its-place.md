# A write keeps its place

## The problem

An autocommit DELETE, UPDATE or LOAD DATA may run as a job and as a transaction by turns, and its ticket went with each job. Three wrong outcomes came of that, and `test/order/place_test.go` has them:

- A `replace_where` did not wait for a LOAD DATA that ran as a transaction, and both nights stayed.
- A `replace_where` passed an UPDATE whose tried job was turned away, and removed the rows that it was to move.
- An import with `on_duplicate = 'skip'` passed a DELETE in the same way, and skipped a row that then went.

## Options

Only the last was built, in `a4c9f98c`. None was timed.

| Option | Outcome |
|---|---|
| Take a new ticket when the job has failed | Whatever came in that half second goes first. |
| Put the old number back | Those behind it have already looked. |
| Join the queue before the job, and leave after it | Two more writes to the catalog for every small LOAD DATA, and those could no longer be accepted several to a write. A job's rivals would also see a second ticket with no claim, and give up their own. |
| The job borrows the place, and the write that fails it gives that back | Chosen. A write whose job succeeds pays one more key in two writes that it makes anyway. |

A ticket that changes hands must not begin to hold up more than it did, since those behind it have looked. So a waiting UPDATE of over 10,000 rows has its real condition, and a LOAD DATA with REPLACE or IGNORE counts as a correction from the start. Later removals may pass a backfill, so one that fails gives back a new number.

My wrong guess was that every waiting UPDATE could have its condition. One of two rows then held up a correction, which `TestAnUpdateThatWaitsHoldsUpNoImport` forbids. A small one holds up no import, as in `d18a1e75`. If it becomes the workers' job after all, it takes a new place, and a `replace_where` that was behind it goes first.

## A DELETE that has no ticket yet

An import that skips can come before a DELETE has its place: see [a skip beside a removal](a-skip-beside-a-removal.md).

## `skip_loaded` and UNDO

An import that left out any file waited for every earlier UNDO. It now notes the jobs whose marks it has gone by, and waits only for an UNDO of one of those. It still waits for all if one of those jobs skipped rows itself, or if another coordinator listed its files.

## Size does not quite choose alone

Between 10,000 and 100,000 rows, whether the table is busy decides between a job and a transaction. Asking the queue first would save the half second, but would turn more of these writes into transactions: any that is behind a batch of corrections. So it stays, as a known issue.
