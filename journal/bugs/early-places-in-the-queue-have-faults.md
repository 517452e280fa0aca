# The early places in the queue have five faults (open)

**Found by:** a tester (a model), who reviewed d36769bf and 70f59ad7. The first four are new with those commits.

| Showed | Cause |
|---|---|
| A `replace_where` overtakes an earlier import that is still listing | Only the `replace_where` gets its place at submission. |
| A starved write that has met a job never becomes one | `isBusy` counts the statement's own ticket. |
| A write with `id IN (7)` or `id = @id` holds up batches | `fixes` knows only `column = literal`. |
| A migration waits for a listing | It waits for a batch, which waits for the listing. |
| A waiting DELETE still removes a later batch | `fixes` ignores a column's table, and a statement goes on after its node's lease has taken its ticket away. |

**Not fixed.** Repairs of all but the fourth were written too late to be merged: queue the earlier imports with the `replace_where`, leave out the own ticket, widen `fixes`, and give 1297 once the ticket is gone. The two commits stay, since the bugs that they mend lost confirmed rows under default settings.

**Test:** None.
