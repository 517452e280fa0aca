# Where MySQL 8.4.2 contradicts itself

Each was run on MySQL. Bulkhead gives the answer in the last column. The generator found the second group, in 20,000 plain statements (seeds 7000 to 7199)
and 40,000 wide ones (1000200 to 1000399, and 1007000 to 1007199). It also found two faults of ours, both in CASE's and IN's collation, which are fixed.

| Form | MySQL | But also |
|---|---|---|
| `3 NOT IN (SELECT * FROM (SELECT not_null UNION SELECT a_null) d)` | 1 | NULL without the derived table |
| `(n, d) IN ((1.50, '2027-01-01'), …)` with n = 2 | 1 | 0 with `=` |
| `NULLIF(datetime3, x) IN ('… 23:59:59', …)` | 0 | 1 as a CASE |
| `SELECT a_float UNION ALL SELECT 16777216` from a BIGINT | 16777200 | 16777216 with `+ 0` |
| `(NULL, NULL) <=> (SELECT 1, 4 … WHERE FALSE)` | 0 | 1 if it selects columns, or one value |
| | | |
| `EXISTS (SELECT DISTINCT a … LIMIT 1, 1)` over equal values | 1 | The subquery has no rows. |
| `SELECT * FROM (SELECT -0.75 FROM t EXCEPT SELECT a_null) d` | No rows | -0.75 without the derived table |
| `SELECT * FROM (SELECT n FROM t INTERSECT SELECT 0.0 FROM t) d`, with n NULL and 2 (seed 1810023, statement 26) | 0.0 | No rows without the derived table, or without the NULL |
| `c IN (SELECT w FROM (SELECT LEFT(s, 1) w, ROW_NUMBER() OVER () r FROM t) d)`, with c 'ab' under unicode_ci and s 'a' (seed 1820015, statement 49) | 1 | 0 without the derived table |
| `WHERE (e, e) = ('b', 'B')`, if the column ignores case and the connection does not | No rows | True in the select list |
| `WHERE b BETWEEN 'e' AND 'é'`, the other way round | Only 'e' | 'new' too, in the select list |
| `NULL IN (…)` of a correlated subquery over a derived table with a window, which has no rows | NULL | 0 for other subqueries without rows |
| `(a INTERSECT empty INTERSECT b) d WHERE …`, as a derived table | A row | No rows by itself |

The last two were confirmed on the generated tables, and not reduced further.

Another 20,000 (seeds 910000 to 910099, and 1910000 to 1910099) had five differences, none of them ours. These are all five, and three from earlier runs, at their smallest.

| Seed, statement | Form | MySQL | But also |
|---|---|---|---|
| 1910054, 85 | `u JOIN (SELECT n FROM u UNION ALL SELECT n FROM u WHERE FALSE) d ON u.n = d.n WHERE d.n <=> u.n`, with a NULL | Joins NULL with NULL | Not with `u` in the place of the derived table |
| 910032, 51 | `o, LATERAL (SELECT n, COUNT(*), RANK() OVER (ORDER BY COUNT(*)) FROM t WHERE t.id IS NOT NULL OR t.id < o.id GROUP BY n) d`, on the seed's tables | One group of all rows, from the second row of `o` on | Three groups for its first row, and for each without the window |
| 910076, 72 | `ALTER TABLE t RENAME COLUMN a TO b, RENAME COLUMN b TO a`, of a FLOAT and a VARCHAR, after the seed's other ALTERs | Stray bytes in both columns | The stored values before the renaming. A new table did not show it. |
| 810188, 69 | `WITH w AS (SELECT m FROM t EXCEPT SELECT 5 FROM t) SELECT * FROM w l JOIN w r ON l.m = r.m WHERE r.m > 0` | No rows, and in like forms error 1030 | `w` has a row when it is read once |
| 810176, 63 | `SELECT * FROM (SELECT 0.0 FROM t EXCEPT SELECT a_null FROM t) d` | No rows | As above: 0.0 without the derived table |
| 910081, 91 | `EXISTS (SELECT DISTINCT a … LIMIT 2, 3)` | 1 | As above: the subquery has no rows |
| 910089, 42 | `(n, n) IN ((1.5e0, 1.5e0), (1.5e0, 1.5e0))` with n = 2 | 1 | As above: 0 with `=` |
| 1810108, 8 | `SELECT a_float UNION SELECT 9007199254740993` | 9.0072e15 | As above: 9.007199254740992e15 with `+ 0` |

A last 20,000 (seeds 930000 to 930099, and 1930000 to 1930099) had two, both MySQL's.

| Seed, statement | Form | MySQL | But also |
|---|---|---|---|
| 1930063, 20 | `(id, n) IN (SELECT -1, n FROM (SELECT n FROM t GROUP BY 1) d WHERE o.id > 0)`, with id 1 | 1 | 0 without the derived table |
| 930004, 84 | `(1, NULL) NOT IN (…)` of a correlated subquery over a derived table with a window, on the seed's tables | NULL | As above: EXISTS says that it has no rows |

Another 20,000 (seeds 930000 to 930099, and 1930000 to 1930099) had two differences. Both were confirmed on the generated tables, and not reduced further.

| Seed, statement | Form | MySQL | But also |
|---|---|---|---|
| 930004, 84 | `(1, NULL) NOT IN (…)` of a correlated subquery over a derived table with a window, which has no rows | Drops the row | As above: keeps it without the window |
| 1930063, 20 | `WHERE (id, n) IN (SELECT -1, … FROM a_grouped_derived_table WHERE correlated) OR other` | Rows | No rows for either side of the OR alone |

Another 20,000 (seeds 2710000 to 2710099, and 3710000 to 3710099) had three. [One was ours](bugs/number-in-a-list-splits-its-collation.md). In 2710060, statement 17, MySQL joins two NULLs
by `ON l.v0 = r.v0 WHERE l.v0 <=> r.v0`. 3710040, statement 85, looks like the NOT IN over a window above, and was not reduced.

Another 20,000 (seeds 4420 to 4519, and 1004420 to 1004519) had three, each confirmed on the generated tables.

| Seed, statement | Form | MySQL | But also |
|---|---|---|---|
| 4485, 38 | `(a, n) IN (('a', 1.50), ('B', 0.0), ('ab', 1.5))` over a derived table with a window | Keeps a row whose `n` is 2 | 2 is none of those numbers |
| 1004468, 68 | `id IN (correlated, with NOT EXISTS) OR id IN (…)` | Keeps id 1 | Not for either side of the OR alone |
| 1004476, 55 | `EXISTS (SELECT DISTINCT d … LIMIT 2, 3)` over three equal rows | True | `COUNT(DISTINCT d)` is 1 |

The runs refused nothing. Besides the fixed ones, about one statement in 1,500 failed here alone, with 1292 or 1690 on a row that MySQL's plan did not read.
About one wide statement in 120 fails in MySQL alone, mostly for a mix of collations that Bulkhead settles (1267, 1270, 1271).

Three later ones:

| Seed, statement | Form | MySQL | But |
|---|---|---|---|
| 941054, 58 | `o.d NOT IN (SELECT w FROM (SELECT … LIMIT 2) d WHERE o.id = o.c)`, with id 2 and c '127' | False | That WHERE is false, so the subquery has no rows. |
| 1941077, 36 | `o, LATERAL (SELECT c, SUM(…) … WHERE k = o.k GROUP BY c) d` | One group, from the second row of `o` on | Two groups for its first row, which has the same k as a later one |
| 1941014, 67 | `(o.n, o.id) IN (SELECT * FROM (… EXCEPT … UNION …, both correlated) d)` | 1 for most rows | 0 without the derived table |
| 1777000, 13 | `WITH w AS (… EXCEPT …) SELECT * FROM w l LEFT JOIN w r ON l.v <> r.v`, with a WHERE that is always true | 1, 2 and 7 on the right only | Both sides are `w`. Judged by reading; not reduced. |

Another 20,000 (seeds 652000 to 652099, and 1652000 to 1652099) had four, each confirmed on the generated tables. Eight failed here alone, with 1292 or 1690.

| Seed, statement | Form | MySQL | But |
|---|---|---|---|
| 652097, 42 | A self-join of `WITH w AS (… EXCEPT …)` | No rows | `w` has a row, and without the WHERE the join gets error 1030 |
| 652097, 61 | `(1, 1) IN ((1.50, 19.99), (1.005, 1.005), …)` | True | `1 = 1.005` is false |
| 1652018, 89 | `WITH w AS (SELECT 1.50 … EXCEPT …) SELECT * FROM w` | No rows | That query alone gives 1.50 |
| 1652025, 93 | `WHERE (b, b) = ('b', 'B')` under `utf8mb4_0900_bin` | Keeps `'b'` | It is 0 in the select list |

## Nine from the large queries

The 50,000 statements that checked [large queries](large-queries.md) had nine differences, all MySQL's. A model judged them.
Each was repeated with ordinary plans, and its parts were run on MySQL with the generated tables. The forms below ran on both servers with new tables,
but for that of 1810023, which was reduced earlier. Here `u` has the ids 1 and 2, and `g` has 1, 2 and 3 in `c`, each with 1 in `n`.

| Seed, statement | Form | MySQL | But also |
|---|---|---|---|
| 820059, 14 | `WHERE d > -0.25`, or `-0.25e0`, with 0 in a DECIMAL(10,0). The statement had a derived table's SUM for `d`. | No rows | `d > -0.25e0` is 1 in the select list |
| 820093, 64 | `NULLIF(a, NULL) BETWEEN '2027-01-01' AND '2027-01-01 00:00:00.5'`, with that upper bound in a DATETIME(3) | 0 | 1 as the CASE that defines NULLIF |
| 830055, 85 | `o.id IN (SELECT w FROM (SELECT id w FROM t LIMIT 3) d WHERE w > o.id)`, with the ids 1 to 3 in `t` and `o` | 1, though no number exceeds itself | 0 without the derived table, and as an EXISTS |
| 840001, 72 | `u o, LATERAL (SELECT c, SUM(n), RANK() OVER (ORDER BY MIN(c) DESC) FROM g WHERE o.id > 0 GROUP BY c) d` | One group for the second row of `o` | Three groups for its first row, and for both without DESC |
| 820057, 32 and 43 | `WITH w AS (SELECT c FROM g EXCEPT SELECT 3) SELECT * FROM w l LEFT JOIN w r ON l.c = r.c WHERE r.c > 0` | No rows | `w` has 1 and 2 when it is read once |
| 830098, 81 | `SELECT * FROM (SELECT 'b' FROM t EXCEPT SELECT a_null FROM t) d` | No rows | 'b' without the derived table |
| 1810023, 26 | `SELECT * FROM (SELECT n FROM t INTERSECT SELECT 0.0 FROM t) d`, with a NULL and no 0 in `n` | 0.0 | As above: no rows without the derived table |
| 1850001, 41 | `WITH w AS (SELECT c FROM g INTERSECT SELECT c FROM g WHERE c < 3) SELECT * FROM w l JOIN w r ON l.c <> r.c` | 3 on the right side | No 3 on the left side, which is the same `w` |

Seed 1005010, statement 36, has `EXISTS (SELECT DISTINCT x.n FROM t x JOIN t y ON … WHERE x.id = o.id LIMIT 2, 3)`. That subquery has one row at most, so nothing follows its offset, but MySQL finds a row. It probably drops the DISTINCT. A model judged this by reading.
