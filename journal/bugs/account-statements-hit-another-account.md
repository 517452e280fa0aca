# Account statements hit another account

**Found by** a tester (a model), part "clients". Script: `account-statements-hit-another-account`.

**Showed.** `DROP USER IF EXISTS 'root'@'localhost'` dropped `'root'@'%'`, and nobody could log in again.

**Cause.** The engine looked accounts up with the login's pattern match.

**Fix.** [Bulkhead now owns the rules of accounts](../accounts.md). A statement names one exact user and host.

**Test.** `TestAccountStatementsNameOneAccount`.
