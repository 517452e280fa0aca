# Views

## The problem

No dbt view model built, and nothing could hide a column from an analyst: column grants and CREATE VIEW both got 1235. A view also had to cost what its query costs, follow a RENAME swap, and keep every rule that a write has for the tables that it reads.

## Where the query takes the name's place

| Option | Verdict |
|---|---|
| The engine's own views | Not built. It would plan them with its own operators, which Bulkhead's planner has replaced. |
| Rewriting the statement's tree before anything looks at it | Not built. A statement is parsed before it has a snapshot, tries again on newer ones, and a prepared one keeps its tree. The tree also has no place for whose privileges count. |
| In the planner, as a derived table | Kept for any view that does not merge. The snapshot, the hiding of later rows and what a job has read all follow. But a join to a derived table reads all of it: see the last row below. |
| In the planner, merged | Kept for a view of one table (99d4affd). The table joins the statement under the view's names, so EXPLAIN gives the same text as without the view. |
| Spelling a copy anew, over the table | Kept for INSERT … SELECT and CREATE TABLE … SELECT (a32d2bc7). |

Processor time of all members, in ms a statement: three nodes on a busy machine, 2 million rows, keys drawn by a cube, three alternating runs. These are no quiet timings.

| Statement | Without the view | Through it |
|---|---|---|
| A read by key | 0.99, 0.78, 0.94 | 0.96, 1.03, 0.88 |
| The same, if the view has a WHERE, and so is parsed and planned each time | 1.46, 1.33, 1.50 | 1.66, 1.95, 1.90 |
| A read by key of a view with a join | 1.58, 1.78, 1.48 | 2.10, 2.00, 2.19 |
| One row joined to a view of one table | 1.93, 1.53, 1.60 | 1.90, 1.37, 1.80 |
| SUM of a column | 56, 52, 58 | 52, 60, 52 |
| Sums by customer, of a view with a join | 233, 277, 243 | 260, 250, 267 |
| One group of a grouped view | 37, 47, 33 | 47, 50, 50 |
| CREATE TABLE … SELECT, before a32d2bc7 | 2,020, 2,310, 1,820 | 17,130, 17,020, 16,780 |
| The same with a WHERE, after it | 2,550, 2,100, 2,050 | 2,220, 2,240, 2,070 |
| One row joined to a view with a join | 10 at most | 150, 100, 130 |

The copy took 11 s against 0.5 s, since every row passed through the gateway. I had guessed that merging in the planner would be enough, but a job's workers read the statement's text and not its plan. A job shows its user its table, so one who cannot read that table still gets the slow way. Merging views that have joins would mend the last row, and was not built.

## What is stored

MySQL prints the bound query back as text. The parser's printer does not give back all that it has read, so the user's own text is kept, with two changes: each table gets its database, and each star is spelled out. The tree has no positions for those. A small scanner finds them, the text is parsed again with a number in each place, and a query for which the two trees disagree is refused.

- The text is cut at the view's own database. So RESTORE … AS and a dump read the new database's tables, and not the old one's.
- The columns that each table had are stored too. Otherwise ADD COLUMN could capture a name that a subquery meant for its outer query.
- Types are not stored. SHOW COLUMNS binds the query, so it is right after any migration or swap.

## What nearly went wrong

- The check of a swap gave up on any RENAME that moved a name without a table, as it expected a refusal. With views that would have let a stale copy through.
- A restore would have lent any definer's privileges to whoever had FILE and a backup. Without SUPER, the user now becomes the definer.
- A temporary table must not hide a table inside a view, or a reader could choose what its conditions look at.
- A view of `information_schema.columns` would have had to list itself in order to be listed. Such views are refused.
- I first renamed a merged table's columns. Those names are also used to reach the store, so a column now has an alias beside its name.
- I guessed that HAVING prefers a computed column of a view that is a key of GROUP BY. MySQL takes the select list's alias, and that code went again.

## What a tester found

A model that had not written views compared them with MySQL on a running cluster.

| Find | Cause | Fix |
|---|---|---|
| After RENAME, CREATE VIEW under the old name and GRANT, an open transaction read the hidden column | It finds names in its snapshot, but goes by the latest grants | If the name has been replaced, the accounts at the snapshot must allow it too (f778539a). Using only those would have kept a new grant from a client that never commits. |
| CREATE TEMPORARY TABLES alone showed the table beneath a view | Any privilege on a database showed its tables | Only privileges that a table can have do, as in MySQL |
| CREATE TABLE … SELECT swapped two columns, or rounded 3.5 to 4, beside ALTER VIEW or a swap | The table is defined at one snapshot, and filled at another | Each try compares the query's columns, and starts again if they differ |
| 18 views of `a + a` took 0.6 s to plan, and each more doubled time and memory | Merging copies expressions | Past 256 copies a view is a derived table, and copies count as the statement's memory (d72d07d2) |
| `IF(a, 'b', 'B') = 'b'` in a view, and its groups, depended on the reader's collation | Text in the default collation counts as having the connection's, whenever it is corrected, sent or evaluated | Such text is marked with its collation as it is bound. Not merging would have mended only the first of those three, and marking every constant would have lost the indexes. |

MySQL gives HEX and its like the reader's collation even in a view, and then often fails with 1267. That was not copied.
A reader's condition can quote a row that the view's WHERE excludes: of nine shapes of view, MySQL did so in seven and Bulkhead in three.

## Checks

145 statements have MySQL 8.4's recorded answers. 12,000 generated queries gave the same answers through two layers of views with mixed-up names, and as views themselves. One difference is left: SHOW COLUMNS of a view in MySQL calls a computed INT, such as `COALESCE(a, 0)`, a BIGINT, though its CREATE TABLE … SELECT of the same expression says INT, as Bulkhead does for both. The model test defines, replaces, reads and writes through views beside the other operations.
