# Correcting a collation's weights

A key's bytes and its shard come from its collation's weights. Against MySQL 8.4.2's `WEIGHT_STRING` of all 1,112,064 code points, 9 had the wrong ones under
`utf8mb4_0900_ai_ci` and 15 under `utf8mb4_unicode_ci`. Each was expanded to its decomposition, where MySQL gives it a weight of its own. Now none differs.

**A column keeps the weights that it was made with.** Its type says which, and one from before 0.5.0 says nothing. Such a column compares with constants and with its like
as its indexes have it, so ranges and ORDER BY still use them. Against any other text, MySQL's weights hold. That is settled when the expression is bound, before there is a plan.
Texts that are equal under the new weights are equal under the old, so an old index still serves a join with a new table.

| Option | Why not |
|---|---|
| Always compare as MySQL does, and let old indexes only propose rows | A moved character can stand anywhere in a key. So every ORDER BY and open range on an old column would become a scan, in tables that have none of these characters too. REPLACE would still merge. |
| Rewrite the keys at the upgrade | Rows change shards, so it is a copy of each table. A user can make that copy when it suits. |
| Refuse the characters | U+0E33 is common in Thai. |
| Mark the column's type in the engine | The engine knows text by its concrete Go type, and a collation by its place in a fixed array. So the mark is on the field. At first what was computed from an old column had MySQL's weights, which [lost rows](bugs/old-column-loses-rows-through-a-derived-table.md). |

These were weighed from the code, and not built.

**From 0.6.0 the old weights decide only the order.** Equality, grouping and DISTINCT go by MySQL's. That needs no other plan, since the old index finds a superset and every scan
checks its conditions again. Grouping had to move with equality, or a join of a table with its own groups would lose rows. A write that only the old weights make a duplicate gets 1235.
An import with `on_duplicate` matches rows by stored keys and never has both texts at hand, so it refuses any input row or matched row with one of the characters in its primary key.
What remains is that two spellings tie in order without being equal, so page by `(a, b) > (x, y)` and not by `a > x OR a = x AND b > y`.

**Wrong guess.** An [earlier comparison](row-encoding.md#wrong-guesses) reported no difference below U+20000, though all 24 lie there.

**Checked once by hand:** folders of `60131d5` and `0c8911c` with 1,500 words made of these characters gave the same 1,224 answers after the upgrade, and a clean CHECK TABLE. Their copies gave MySQL's.
Asking without the indexes showed [an older fault of LIKE](bugs/like-takes-an-accent-for-a-space.md).
