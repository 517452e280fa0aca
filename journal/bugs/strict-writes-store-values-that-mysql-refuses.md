# Strict mode stored made-up values

**Found by** a tester (a model), part "writes".

**Showed.** A CAST that clips or cuts, and UNHEX, INET_ATON or LOG of a bad argument, were stored. For JSON and ENUMs see copy-stores-other-values.

**Cause.** They left no warning, or one that strict mode did not list.

**Fix.** They warn as in MySQL, and strict mode lists 1264, 1300 and 3020.

**Cost.** Such a call fails a write also in a default or a CHECK, as in MySQL.

**Test.** `testdata/defaults.txt`.
