# Three queries crashed a node or took a core for good

**Found by:** a tester (a model).

**Showed:** 5,800 common tables that each add 1 a hundred times overflowed the stack. 24 common tables with a CASE of three results, or COALESCE nested 40 deep beside a BLOB parameter, planned for hours.

**Cause:** The depth of each expression was bounded, but not that of a column through all the queries behind it. The searches for ENUMs and BLOBs followed each path anew.

**Fix:** A column has a depth, and one of over 40,000 gets 1436. The searches remember what they have found for each call. They still do not look at KILL, but now take time by the statement's size.

**Cost:** A chain of common tables with that many operators is refused.

**Test:** `TestNoChainOfQueriesOrCallsOutgrowsThePlanner`.
