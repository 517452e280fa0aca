# Five questions about the schema had other answers than MySQL's

**Found by** a tester (a model), part "apps".

**Showed.** SHOW COLUMNS compared case. CHECK_CLAUSE had no back quotes. `CONSTRAINT c UNIQUE KEY k` made an index c. DROP CONSTRAINT dropped a plain index. TEXT(100) held 255 bytes.

**Cause.** Each is a rule of the engine or its parser that was taken as it was.

**Fix.** Each is corrected where it is read. `id INT UNIQUE PRIMARY KEY` still makes no second index, which changes no stored row.

**Cost.** None.

**Tests.** `TestSchemaLookupsAnswerAsMySQL`, `TestCheckClauseQuotesItsColumns`.
