# A headerless file in a `column=value` folder had its columns shifted

**Found by** a tester (a model), part "files".

**Showed.** Rows whose last field was empty were read as lacking the folder's column and ending in a spare delimiter, so later fields moved right.

**Cause.** Both shapes fitted every row, and the first won the tie.

**Fix.** A tie is settled only by evidence: one shape gives rows that the table takes, a dialect rules out spare delimiters, or the folder has a
value for the last column. Otherwise the import fails and asks for `trailing_delimiter`. No existing option could say which reading is meant.

Taking "the field equals the folder's value" as proof was rejected: `night=2027-01-05/` with `3,2027-01-05,` may well be a delivery on that night.

**Cost.** Such files with spare delimiters, whose types fit both ways, need the option.

**Test.** `TestLastFieldOrSpareDelimiter`.
