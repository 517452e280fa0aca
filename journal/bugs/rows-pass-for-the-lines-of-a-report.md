# Rows passed for the lines of a report

**Found by** a tester (a model), part "files".

**Showed** as missing rows that began with `SQL> ` or had only dashes, numbers with their padding in text and ENUM columns, and a NULL for the blank end of Oracle's file of one column.

**Cause.** Rulers and last words were skipped wherever they stood, and padding was dropped only on the right.

**Fix.** A ruler counts only under a header. Last words that fit the columns are skipped only where no row can stand, and are otherwise refused, or loaded if the dialect has no such line. A number, date or time that fills its column loses its left padding.

**Cost.** A CHAR value that is a number with spaces before it, and fills its column, loses them under `sqlcmd`.

**Test.** `TestDoubtsAndWhatSettlesThem`.
