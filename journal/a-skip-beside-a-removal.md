# A skip beside a removal that has no ticket

## The problem

A DELETE takes no ticket until it meets a job or becomes one. An import that skips can come meanwhile. Let it bring a stored key and a new one, both within the DELETE's condition. With the DELETE first both stay, and with the import first neither does. Only the new one stayed, so no serial order explained it.

The same held for whatever frees a key: an UPDATE of a primary or unique key, a transaction that commits later, and a job for the time before it has its ticket. LOAD DATA IGNORE skips by unique keys too, and as a transaction it has no publication.

## Options

Only the last was built. None was timed.

| Option | Outcome |
|---|---|
| Every DELETE takes a ticket | Two writes to the catalog for the smallest. |
| The draft goes on guarding its skipped keys | The DELETE runs again, and removes the row then. |
| The skip moves the stored row's ticket | A night that is sent again would be written again, and the old content would outlive a confirmed DELETE. |
| A ticket after some time as a transaction | It only narrows the gap. An overloaded cluster would make two more writes for each small statement, just when it is slow. |
| 1213 if any import has skipped a row since the line | At 50 batches a second, any DELETE that meets a failover fails, and so does nearly every expiry. |
| Bounds of the skipped keys | Useless for random keys. |
| A filter of the skipped keys | A job's millions of rows always hit it, and a job cannot look its entries up. |
| The skipped keys themselves, up to 64 KiB, and bounds beyond | Chosen. A transaction tests the keys that it deletes. A job fetches the few rows and tests its condition. |

## What it costs

The keys go into the publication's write, compressed. The table's record has the highest ticket that skipped, and comes with the commit's timestamp anyway. So a write asks for the keys only if an import was both accepted and published within its life, which a small write's almost never spans. It then makes one read for each such import.

Records go once the floor has passed them and no queued removal has an older line. A write whose line is older than a forgotten record is refused.

## Starving

A refused statement would be refused again beside a feed that repeats the same rows. So its node remembers its text, and has it take a ticket before its first try the next time. Moving the line on the server was no option: the DELETE would then remove the rows of an import that was sent after it.

An UPDATE that may free a key now waits with its real condition at any size. One with a place that imports pass could be overtaken by a skip at any time up to its job's publication.

A backfill is no removal, and imports pass it. One that may change unique values is refused if an import has skipped by one since its line. Once it has its ticket, such an import waits. Leaving those UPDATEs to the workers would have been one line, but would hold all their rows.
