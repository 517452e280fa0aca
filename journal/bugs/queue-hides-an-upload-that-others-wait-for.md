# The queue hides an upload that others wait for

**Found by** a tester (a model), on 0.8.0.

**Showed.** A `replace_where` waited for a slow LOAD DATA. `bulkhead status` called the table free, and SHOW IMPORT QUEUE had only the waiter.

**Cause.** Both showed only jobs that hold a table and tickets that wait. An upload's ticket is neither.

**Fix.** Status says that an upload holds the table, and the queue has it at place 0, while something waits for it.

**Test.** `TestTheQueueShowsAnUploadThatHoldsUpACorrection`.
