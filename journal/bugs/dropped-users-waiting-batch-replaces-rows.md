# A dropped user's waiting batch replaced rows

**Found by** a tester (a model).

**Showed.** A correction waited behind an ALTER. After DROP USER or REVOKE had returned, it got its tick and replaced a row.

**Cause.** The tick's copy of a claim's checks asked for the named locks, but not for the privileges.

**Fix.** The write that publishes a batch asks `judgeClaim` with the batch's permit. A batch that is refused becomes a job, whose claim gives the error.

**Cost.** Each tick reads the accounts. A node keeps the last that it has decoded.

**Test.** `TestABatchNeedsItsPrivilegesUntilItIsPublished` in test/virtual.
