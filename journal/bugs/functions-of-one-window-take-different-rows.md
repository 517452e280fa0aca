# Two functions of one window took different rows

**Found by:** a tester (a model), part "queries".

**Showed:** `FIRST_VALUE(currency)` and `FIRST_VALUE(amount)` came from different charges of one day.

**Cause:** The nodes sort anew for each function, and settle ties by the slots that are still live. The client's node mixed rows too, if another window stood between the two functions, or if the window was ordered by RAND().

**Fix:** The functions of one ordering run one after another. The nodes first number its rows, and settle ties by those numbers. A random key is drawn once. See [ties](../ties.md).

**Cost:** One more sort, if two functions of an ordering depend on its ties. Until an upgrade is finished, such windows stay on the client's node, and may get 1038.

**Test:** `TestFunctionsOfOneWindowSettleTiesAlike`.
