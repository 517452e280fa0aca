# Any account can hold up a table's removals

**Found by** a developer (a model), by reading.

**Showed.** On a busy node, an import by an account with no right to the table made later removals wait for as long as it stood in line.

**Cause.** It was announced on entering the line, and its privileges were checked on leaving it.

**Fix.** It is announced only if the account may insert into the table, by the grants that the node has last read.

**Cost.** If the node has not yet read a new grant, a later removal can pass the import, which then gets 1213.

**Test.** `TestAnImportInLineHoldsUpRemovalsOnlyIfItIsAllowed`.
