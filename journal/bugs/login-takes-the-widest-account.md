# A login took the widest account

**Found by** a tester (a model), part "clients". Script: `login-takes-the-widest-account`.

**Showed.** With two accounts of one name, a login got the one at `%`. A session whose account was dropped gained its namesake's privileges.

**Cause.** The engine took the first match in stored order, and matched again at every check.

**Fix.** [Bulkhead now owns the rules of accounts](../accounts.md). A login takes the narrowest host, and the session keeps that account by its name and a random id.

**Test.** `TestLoginTakesTheNarrowestAccountAndKeepsIt`.
