# KILL and SET passed with a revoked privilege

**Found by** a tester (a model), part "leads". Script: `revoked-user-can-still-kill-and-read`.

**Showed.** Just after a REVOKE, another node still allowed KILL, and a subquery in SET.

**Cause.** Grants were brought up to date with a statement's snapshot, and these statements take none.

**Fix.** They read the accounts before they check a privilege. That costs one read of the catalog.

**Test.** `TestRevokeHoldsForStatementsWithoutASnapshot`.
