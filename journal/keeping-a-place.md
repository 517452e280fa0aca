# Keeping a job's place while it frees its table

A load that collides with an unfinished index frees its table, because no build ends underneath a load. In 0.6.0 it also lost its place, and so a DELETE removed rows that had waited for it.

| Option | Outcome |
|---|---|
| Let a DELETE tolerate duplicates in an unfinished index, so that it never gives way | Not tried. It leaves `replace_where`, UPDATE and UNDO as they were. |
| Have all later loads wait behind it | The first draft. Every batch waited for the whole build, and `TestNoRowSlipsPastAConstraintAfterItsScan` failed. |
| Keep its ticket and its condition | Chosen. |

The condition stays on the table, so writers and imports keep off those rows by the checks that they make anyway. An import that meets it cannot wait as a sharer, or the build, the DELETE and the import would wait in a circle. So it frees the table too, and remembers its rivals.

An UNDO or a `replace_where` needs its table alone, and at first all batches waited behind it for the whole build. To let them pass is not enough: one could be refused for rows that were about to go, or skip their files. So a batch that has passed one falls behind it in those cases.

Kept tickets stand behind those of admitted joint loads. The other way round, a joint load that had passed one could hold a table while it waited for it at another.

The simulation's audit of the queue knew only of passing migrations and patient waiters. It now allows loads past paused builds and kept tickets, and requires that no job stops waiting for a rival that has not ended.
