# A write that a copy and its swap passed was lost

**Found by** the checker of the promises, on real processes, with seed 81408: nine reads missed two confirmed UPDATEs.

**Showed.** An UPDATE waited two seconds. Meanwhile its table was copied by IMPORT … FROM TABLE, and the copy took its name. The UPDATE then succeeded, and changed nothing. It needs no fault, and a DELETE does the same.

**Cause.** The write ran again on the copy. There every row has the copy's ticket, which is later than the write's line, so it left them all as a later import's.

**Fix.** A copy that takes its source's name counts its own tickets in `LastOfName`, [as those of rebuilt tables do](earlier-write-takes-later-rows-from-a-rebuilt-table.md). A write below that hides no row, and gets 1213 at the first that it picks.
It cannot go on instead, since the copy has forgotten which rows later imports brought.

**Cost.** That 1213, also for a row that was imported into such a table after the swap. The model's allowance for it now covers a copy from the swapped name. Nobody else has checked the fix or the allowance.

**Test.** `TestAWriteThatACopyAndItsSwapPassIsNotLost`.
