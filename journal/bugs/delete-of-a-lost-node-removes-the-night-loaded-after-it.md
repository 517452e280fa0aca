# The DELETE of a lost node removed the night that was loaded after it

**Found by** a tester (a model), part history, with the script of this name.

**Showed.** A node was killed just after its DELETE had become a job. The DELETE was repeated and the corrected night imported, while the first job was listed as running. That was then taken over, and removed all 200,000 new rows.

**Cause.** A job joined its table's queue only when it first asked for the table, so until then others passed it.

**Fix.** The job of a DELETE, UPDATE, INSERT or UNDO gets its place in the write that records it. An import or an index build still queues once it has its plan,
as the manual says: a listing or a survey can take minutes, and every batch would wait for it.

**Cost.** If such a job's node is lost before the claim, later jobs of its table wait for the takeover.

**Test.** `TestAWriteWhoseNodeIsLostBeforeItsClaimKeepsItsPlace` in test/fence.
