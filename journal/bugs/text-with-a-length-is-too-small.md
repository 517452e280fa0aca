# TEXT(n) held n bytes, and BLOB(n) was a syntax error

**Found by** a tester (a model), part "leads".

**Showed.** A value of n characters was refused, or cut by IGNORE.

**Cause.** The engine takes n for bytes, and its grammar lacks BLOB(n).

**Fix.** TEXT(n) has room for n characters, and BLOB(n) is respelt as the smallest type that fits.

**Cost.** None.

**Test.** `testdata/defaults.txt`.
