# LOAD DATA left no line in the audit log

**Found by:** a tester (a model), part "access".

**Showed:** It replaced a whole table with no trace.

**Cause:** The gateway listed the types of statement that it audits, and this one was new.

**Fix:** `statement.Declarations` gives each of Bulkhead's statements its privileges and its auditing, and one that is not there does not run. Of other types, the gateway lists those that it does not audit.

**Cost:** Two lines for each LOAD DATA.

**Test:** `TestEachStatementIsDeniedAndAuditedAsItDeclares` and `TestEachStatementIsDeclared`.
