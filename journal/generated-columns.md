# Generated columns and indexes on expressions

## The problem

"Unique whatever the case" and "unique unless returned" could not be declared. Such an index must be added to a large live table, beside imports, with the promises of any other index.

## The designs

| | Adding one | An import works it out | Code that must know |
|---|---|---|---|
| Never stored, as MySQL's VIRTUAL | A scan | For the unique entries, the local ones and their verification | Every maker of entries, and every reader |
| Always stored, as MySQL's STORED | A rewrite of the table | Once, and once to verify | Writers |
| Stored by writers, and worked out for older rows (chosen) | A scan | Once, and once to verify | Writers, `DecodeRow` and the `Backfiller` |

The first two were reasoned about and not built. The third reuses what ADD COLUMN already had: a row may end before a column, and two functions supply what it lacks.
An index on an expression is then an ordinary index on a hidden column. Slices, deletions, drafts, undo, backups and the check by counts needed no new case.

The price is room. New rows store the value twice, in the row and in the index, and VIRTUAL saves nothing.

## Choices

- **Every new generated column is proved by a scan**, though MySQL adds a VIRTUAL one at once. Otherwise an old row could fail a later SELECT, or be impossible to delete. The slices are that scan if a new index has the column.
- **While it is pending, a failing expression reads as NULL**, except in the build. So a writer can delete or mend the row that would fail the migration.
- **One fixed session evaluates it.** MySQL uses the writer's time zone for `DATE(timestamp)`, so two sessions can disagree about a row's entry. Using UTC would silently differ from MySQL, so such expressions are refused.
- **The planner matches the form in which expressions travel to the nodes**, and not their text, which leaves out types and collations.
  It does not match a generated column's expression, since the column's type may round it.
- The formulas are those of an import's SET, with their kernels. They lie above the codec, which therefore has a compiler registered.

`test/sql/testdata/generated.txt` has MySQL 8.4's answers. Three statements were left out of it. MySQL has a code of its own, 3751, for a value that an index's expression cuts.
And after a column is widened, it refuses values that are longer than the index's old hidden type (3907), which are accepted here.

## Figures

A unique index on `LOWER(invoice_ref)`, against one on the column, for rows that are all older than the expression:

| | The column | The expression |
|---|--:|--:|
| 24 million rows in eight slices, eight crowded cores: CPU s | 7.2 | 10.3, 9.2 |
| 40 million rows, 32 cores on a contended host: CPU s | 19.3, 19.2, 19.5 | 22.5 |

The formula takes 60 ns a row, one row at a time. An expression without a kernel goes through the engine, which was not timed. Nor was an import into such a table.
