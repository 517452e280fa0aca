# UPDATE on everything made a superuser

**Found by** a tester (a model), part "clients". Script: `update-privilege-grants-everything`.

**Showed.** An ordinary read-write account ran `GRANT ALL ON *.*` for itself. DROP ROLE dropped any user.

**Cause.** The engine lets anyone with UPDATE on `mysql` grant, as MySQL lets them edit its tables. Here those tables cannot be written.

**Fix.** [Bulkhead now owns the rules of accounts](../accounts.md). A grant needs GRANT OPTION and the privilege, and DROP ROLE drops only roles.

**Test.** `TestOnlyGrantOptionPassesPrivilegesOn`.
