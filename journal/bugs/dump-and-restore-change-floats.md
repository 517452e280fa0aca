# A dump rounded FLOATs

**Found by** a tester (a model), part "operator".

**Showed.** 1234567 came back as 1234570.

**Cause.** The text protocol prints six digits of a FLOAT, as MySQL's does.

**Fix.** A SELECT with SQL_NO_CACHE, which is how dump tools read, prints the value in full. Printing all digits always would change every other answer.

**Cost.** Such a SELECT differs from MySQL's.

**Tests.** `TestDumpReadsFloatsWhole`.
