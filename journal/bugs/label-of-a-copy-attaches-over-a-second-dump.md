# The label of a copy attached over the rows of a second dump

**Found by** a tester, which was a model, on real processes.

**Showed.** A dump created a staging table, which was copied under a label, emptied, and filled by a dump of other data on the same day. The copy under that label succeeded and brought no row. 0.8.0 refuses it.

**Cause.** Since 858d3dc2, all rows that dumps insert in a table's first day have one origin. The label took the later ones for those that its copy had brought.

**Fix.** For a copy from that day, a row with that origin no longer vouches for the label.
Giving the origin only to the session that created the table would have lost the guard for a dump whose schema and data are two files.

**Cost.** Such a label gives an error in place of attaching if its source has changed since, and the WHERE picks only rows of dumps.

**Test.** `TestALabelDoesNotAttachOverTheRowsOfASecondDump`.
