# An ENUM lost its number in IF and CASE

**Found by** a tester (a model), part "clients".

**Showed** `IF(id, tier, 0) + 0` was 0, where MySQL gives the label's place.

**Cause.** The choice made text of its results before anything asked for a number.

**Fix.** The request for a number goes on to the results, as it did for hexadecimal constants. Generated columns keep the old meaning, since stored rows and indexes hold its values.
The script's two other cases stay, since MySQL 8.4.2 has no one answer. `CAST(AVG(id) AS SIGNED)` of 2.5 is 2, but 3 under `ORDER BY SUM(id)`. `MAX(tier) + 0` is 2 if it groups in a temporary table, and 0 by an index.

**Test.** test/sql/testdata/chosen-enums.txt.
