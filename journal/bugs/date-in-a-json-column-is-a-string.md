# A date in a JSON column became a string

**Found by** a tester (a model).

**Showed.** JSON_TYPE gave STRING where MySQL gives DATE, and the value compared and sorted as a string.

**Cause.** A document had no scalar for a date or time, and a column stores text.

**Fix.** Documents have such a scalar, with MySQL's types and order. From cluster version 8 it is stored as a string whose first character is escaped, as in `"\u0032027-01-05"`. The normal form never escapes a digit, so stored documents keep their meaning, and the text is still JSON.
Clients and exports get it without the escape. A generated column or an index of an earlier release still makes strings, since its stored values are those.
A binary form would have changed every reader of stored text, and an extra member would have changed what paths find.

**Cost.** Five bytes for each such value, and a search for the escape in each document that is parsed or exported. As in MySQL, `j->'$.on' = '2027-01-05'` is now false for a date that is stored from now on. `->>` works for both.

**Tests.** `TestAnswersAsMySQL` (testdata/json-times.txt), `TestADateInAJSONColumnLeavesItsTableAsPlainText`, `TestAGeneratedDocumentOfAnEarlierReleaseKeepsItsStrings`.
