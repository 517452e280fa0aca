# A DELETE took the children of a parent that was corrected

**Found by** a tester (a model), once.

**Showed.** A DELETE of rows with no parent ran again. Meanwhile a parent and its child were inserted, and an import replaced the parent. The child was deleted, which no order of the three explains.

**Cause.** A subquery sees a later import's row only if the table had its key when the statement was sent. This parent had come since, and the statement saw its child.

**Fix.** A row that replaces another keeps its origin. So once any import has replaced rows, a later row is hidden only if a later import's job made it. At any other the statement gets 1213.

| Not built | Why |
|---|---|
| Show such a row instead | An INSERT's origin looks like that of a later LOAD DATA, and a copy keeps its source's. |
| Look the key up just before each correction | Beside a feed that is a lookup for every tick, and a LOAD DATA that runs as a transaction is in no log. |
| Refuse after any correction | A cleanup beside a feed of upserts would never end. |

**Cost.** One call to the catalog for a write that reads its own table and runs again. It is refused needlessly if a correction and either a later copy or a LOAD DATA that ran as a transaction have come meanwhile.

**Tests.** `TestADeleteTakesNoChildOfAParentThatHasComeAndBeenCorrected`, `TestADeleteWithASubqueryIsNotRefusedForTheNewRowsOfACorrection`.

## A parent that replace_where has replaced

Another tester (a model) showed the same on real processes with `replace_where`, whose rows get new origins and so passed for new keys. If it has removed rows, its own now count as doubtful, and the statement gets 1213 at one whose key the table lacked when it was sent.
That refusal is needless if the key is new. **Test:** the case `where` of the first test above.
