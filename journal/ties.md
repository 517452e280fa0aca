# One statement, one order of ties

A LIMIT, a window, a GROUP_CONCAT or a sum of DOUBLEs has several right answers. The client's node picks one by the order in which rows arrive, and the nodes by the rows' bytes. 0.6.0 could use two of them in one statement. planner/ties.go has the rules that prevent this.

**Windows.** Keeping all slots live through every sort is not enough. Two equal rows get different values from the first function, and the bytes of those values do not sort in the order that made them. Adding a row number to the sort keys would change which rows are peers. So the number is a slot that comes first in the row, after the keys.

**Subqueries.** Keeping the rows of every such subquery would send the usual `DELETE … WHERE id IN (… ROW_NUMBER …)` through one node. A WHERE clause is evaluated in one place, so only the subqueries of other clauses are kept.

**Sums.** Leaving the whole join to the client's node would also fix their order, but a join of large tables may keep few rows. The nodes still join, and only the rows that they keep are sorted.

Two copies of a query's text are still two queries, as in MySQL.
