# The timestamp of an arrival

## The problem

[A place on arrival](a-place-on-arrival.md) let a statement be a second late, and refused one that was later if its table had had an import. So a short stall lost rows, and a long one refused statements whose right outcome was plain. Lateness went by the socket's silence, which any later byte ends. Imports, uploads and drops each had their own check, made before the write that gave the ticket.

## Options

Only the last was built, in `02ed544a`.

| Option | Outcome |
|---|---|
| Refuse from 50 ms on | A crowded machine is often that late. Beside a feed, every correction would then fail. |
| Keep the late ticket, with an earlier line | Of two corrections, the one with the higher ticket could spare the other's row and be spared by it too. Rows need one number. |
| The kernel's timestamp of the first byte | Linux merges queued segments and keeps the later time. Not tried. |
| Let the node guess from what it had heard | A paused node has heard nothing, so it would spare imports that had returned. |
| **Ask the meta for the timestamp that the statement would have had** | Chosen. |

The oracle skips 16 timestamps for each millisecond, and remembers the gaps for five minutes. A late statement gets a spare from the gap of its arrival. That is unique, and lies rightly among all numbers and lines. An import then enters the queue's past as a batch always has, and the catalog's checks for batches do the rest. A `replace_where` can too, with the mark that an UPDATE's job already had for later imports that have not seen its condition.

No clocks need agree. The node bounds the meta's by its quickest question, and dates each arrival 25 ms late, so that no error puts it before an import that had returned.

The write that gives the ticket decides whether the statement is late, so no fault can come between check and place. A small UPDATE or DELETE asks only if it meets a row that was imported since its node last heard, and then runs again.

## What stays in doubt

- The kernel dates only the last segment. If more bytes have followed a command, the time for which the process stood still is unknown, and the old refusal applies to that time alone.
- An arrival in an earlier meta's term.
- TRUNCATE, DROP and RENAME cannot spare rows. They are refused only if the table has had an import with a higher number: before, any publication did, any open tick, and any table's upload.

## Wrong guesses

I first had every statement that waited for an election in doubt. The test of restarts beside a lost zone then saw corrections refused. A new meta now has spares back to the last work that it can find of the old one, for statements that began at once. That left [one hole](bugs/write-cut-off-just-before-an-election-overwrites-a-later-batch.md).

I took a publication after the line for a later import. The model showed a TRUNCATE that was held for 55 ms and refused for an earlier one. A table now has its highest ticket.

One spare a millisecond was [too few for a burst](bugs/burst-of-late-corrections-is-refused.md), and 50 ms [too little for a swap](bugs/swap-beside-a-feed-is-refused.md).

## Cost

Each command makes one `getsockopt`, which takes 0.6 µs with its clock readings. A process with clients wakes 20 times a second. A late import or job makes one more call to the meta, which a node's statements share. A catalog that nobody writes to renews its counter every minute, by a write that is no election.
