# Totals by year reached JDBC as dates

**Found by** a tester (a model), part "statements".

**Showed.** `SELECT YEAR(due), SUM(amount) … GROUP BY 1` gave JDBC `2027-01-01`, where MySQL and 0.7.0 give 2027.

**Cause.** Results had the types that MySQL gives when it prepares a query. When it runs one with GROUP BY, DISTINCT or a window, it sends those of its temporary table, which has an INT for a computed YEAR.

**Fix.** Such a query declares every computed YEAR as an integer. A table's YEAR column stays one. So does any under LIMIT 0, which MySQL does not run: the comparison with MySQL caught the first fix there.

**Cost.** MySQL keeps YEAR where its plan needs no such table, and for a constant or a function of an aggregate. Those are integers here too.

**Test.** `TestAGroupedYearIsSentAsAnInteger`.
