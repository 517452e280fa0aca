# CREATE TABLE … SELECT with a repeated variable exhausted a node

**Found by** a tester (a model) who tried to break 7e15c092.

**Showed** as 5.7 GiB on a node of 256 MiB.

**Cause.** The check of variables walked the statement, which hides its query.

**Fix.** It walks the query.

**Test.** `TestShortStatementsThatMakeManyLongValues`.
