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

My wrong guess was that every waiting UPDATE could have its condition. One of two rows then held up a correction, which `TestAnUpdateThatWaitsHoldsUpNoImport` forbids. A small one holds up no import, as in `d18a1e75`.

## Three more ways to lose the order

All three were found by reading, and `test/order/lapse_test.go` then showed each.

**A small UPDATE that starved took a new place for its job,** and a `replace_where` behind it removed all 2,000 rows that it was to move. Its old place had no condition, so later corrections had gone on without a look at it.

| Option | Outcome |
|---|---|
| Stay a transaction, or a job from a query, while anyone waits behind | Not built. Both lose to the writers that starved it. |
| Keep the old place, and take a new one too | The job would wait for the `replace_where`, which waits for the old place. |
| The job borrows the place, and waits for the corrections that claimed before it asked | Chosen (`Ticket.Passed`). It waits only for claims, so no circle forms, and later corrections see its condition. |

**A commit did not notice that its place had lapsed.** It now looks once it has its locks and its timestamp, so whoever goes on after the lapse meets those locks. That is one read of the catalog, for writes that have a place.

**A job under SERIALIZABLE missed a LOAD DATA that committed as a transaction after its last look.** So it did an UPDATE that moved a later import's row into the condition, which nobody had thought of. Its claim now keeps transactions off every row that meets the condition, whatever its ticket.

## A DELETE that has no ticket yet

An import that skips can come before a DELETE has its place: see [a skip beside a removal](a-skip-beside-a-removal.md).

## `skip_loaded` and UNDO

An import that left out any file waited for every earlier UNDO. It now notes the jobs whose marks it has gone by, and waits only for an UNDO of one of those. It still waits for all if one of those jobs skipped rows itself, or if another coordinator listed its files.

## Size does not quite choose alone

Between 10,000 and 100,000 rows, whether the table is busy decides between a job and a transaction. Asking the queue first would save the half second, but would turn more of these writes into transactions: any that is behind a batch of corrections. So it stays, as a known issue.
