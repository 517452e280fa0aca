# REVOKE ALL left grants

**Found by** a tester (a model), part "clients". Script: `revoke-all-leaves-grants`.

**Showed.** After `REVOKE ALL PRIVILEGES, GRANT OPTION` the user still read and deleted. A REVOKE of what was never granted succeeded, and revoking the last privilege on a database took those on its tables too.

**Cause.** The engine cleared only the global level, and kept tables inside their database's entry.

**Fix.** [Bulkhead now owns the rules of accounts](../accounts.md). A REVOKE takes exactly what it names, or gives 1141 or 1147.

**Test.** `TestRevokeTakesWhatItNames`, `TestAccountsFollowTheModel`.
