# A repeated DELETE is refused for an update of later rows alone

**Found by** a model, which tested the fix of [half a transaction](repeated-delete-takes-half-of-a-transaction.md).

**Showed.** A DELETE of 500 rows ran again. Meanwhile a batch had come, and one UPDATE had marked its rows. The DELETE got 1213, although that had written none of its rows.

**Cause.** The commit told the meta of all rows that it wrote. Over 128 keys on either side count as the whole table.

**Fix.** It leaves out the rows of the latest import that it changes, since a removal that spares one of them spares all. A transaction that also writes other rows can still meet the rule of 128.

**Cost.** Such a commit decodes the ticket of each row.

**Test.** `TestARepeatedDeleteIsNotRefusedForAnUpdateOfLaterRowsAlone`.
