# Accepted grants gave nothing

**Found by** a tester (a model), part "clients". Script: `accepted-grants-give-nothing`.

**Showed.** Roles of roles, ADMIN OPTION, netmasks and escaped database names were accepted and had no effect.

**Cause.** The engine follows one role edge, does not read the admin option back, and matches only `%` in hosts.

**Fix.** [Bulkhead now owns the rules of accounts](../accounts.md). All four work. A grant on a pattern such as `d%` never worked, and gives 1235.

**Test.** `TestAcceptedGrantsHaveTheirEffect`.
