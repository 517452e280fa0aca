# LOAD DATA from a pipe succeeded with no rows

**Found by** a tester (a model).

**Showed.** On a node that was short of disk, the reply was "Query OK, 0 rows affected".

**Cause.** The upload failed with the error of a job that finds no room, so the statement was tried as a transaction. That asked the client for its file again, and the pipe was empty.

**Fix.** A LOAD DATA remembers that its upload has failed, and ends with that error.

**Cost.** None.

**Test.** `TestAFailedUploadEndsItsStatement` in test/virtual.
