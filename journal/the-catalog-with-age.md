# The catalog with age

## Problem

The target has 2,500 nights, and 50,000 labelled batches a day. That is 125 million labels, which must last as long as their tables.
A tester (a model) calculated the day on which each record outgrew its limit.

| Record | Day | Now |
|---|--:|---|
| Old versions behind an open transaction | 10 and 20 | [Bounded](bugs/open-transaction-fills-the-catalog.md) |
| All labels in one reply | 25 | [An index](bugs/old-labels-sent-again-fail-the-night.md), and pages |
| The archive of labels | 130 to 320 | [Moved to the shards](bugs/labels-outgrow-the-catalog.md) |
| The ledger, in a restore | Three hours at 2,500 | Bounded in memory and in the size of a file, but not in time |

## Where old labels go

| Option | Verdict |
|---|---|
| Hashes in the catalog | 16 bytes each is still 2 GB, which a restarting meta copies, and each new label would read 500 KB. Not built. |
| Every import enters its label into the ledger | One more key for each batch, and more cases: no files, all skipped, earlier releases' archives. Not built. |
| **Move them from the archive in the background** | Imports do nothing new, since they already ask the ledger for inherited labels. |

A move must not let a label slip between the two checks. A job asks the catalog first, which is safe. A tick asks the ledger first, so a label is
released only once the ticks that began before its entry have ended. A rewrite may have copied the ledger already, so none is released during one.
A label stays in the catalog while its job can be undone, so an undo need not find it in the ledger.

## Open transactions

A limit on a dump's age would have been simplest, but a large dump takes hours and harms nothing on a quiet cluster. Letting its pin keep only rows would fail its
large queries, which read the catalog at its snapshot. So the limit is on what it costs.

## A burst of long statements

A meta on a disk of 3 GB took 70 batches a second with 55 KB of URLs, for four minutes. The disk reached 76%, and the catalog recovered two minutes after each refusal began.
That run showed two mistakes of the first fix. The past was given up, though it took almost nothing, and ordinary jobs were refused with the long ones. Both are mended.

## A restore's ledger

A restore of 300,000 files and rows took 7.9 s on six nodes, on a machine with three times more work than cores. With the helpers that enter a night's files it took 8.0.
They would also reorder the marks of a name that is used again, so that was taken back.
Each node could instead read the whole history and enter only its own range of digests. That keeps the order, and reading took a seventh of the time. It needs a fleet to judge, and was not built.
