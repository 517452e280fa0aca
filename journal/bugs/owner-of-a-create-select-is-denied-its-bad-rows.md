# The owner of a CREATE TABLE … SELECT was denied its bad rows

**Found by:** a tester (a model), part "access".

**Showed:** The error advised SHOW IMPORT ERRORS, which gave 1227.

**Cause:** The rows belong to a part of the job, which has no owner and a hidden table.

**Fix:** A part is judged by its parent's owner and table.

**Cost:** None.

**Test:** `TestTheOwnerOfACreateSelectSeesItsBadRows`.
