# An ENUM loses its place in IF and CASE

**Found by** a tester (a model), part "clients".

**Showed** `IF(id, tier, 0) + 0` is the label's number, where MySQL gives the label's place.

**Cause.** The choice makes text of its results before anything asks for a number.

**Fix.** Such a request [is refused](../result-types.md#what-is-refused). Before that, 5267e0a7 passed the request for a number on to the results, and was undone. Another tester (a model) showed that MySQL takes the label in windows, HAVING and IN. There `ENUM('0','12','25')` then summed to 3 for 25, which is worse.
For the script's two other cases MySQL 8.4.2 has no one answer. `CAST(AVG(id) AS SIGNED)` of 2.5 is 2, but 3 under `ORDER BY SUM(id)`. `MAX(tier) + 0` is 2 if it groups in a temporary table, and 0 by an index.

**Test.** `TestAChosenEnumIsRefusedAsANumber`.

The script against the undone fix is chosen-enum-is-its-place-in-having-windows-and-in.
