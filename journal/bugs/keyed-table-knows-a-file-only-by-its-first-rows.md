# A table with a key knew a renamed file only by its first rows

**Found by** a model, which left it as a test that was expected to fail.

**Showed.** A night had expired or been renumbered. It came back, or was stored twice, from a file with another name that lacked its first row or had another order.

**Cause.** Such a table marked neither a file's last rows nor its least, and left those to a key that no longer had their values.

**Fix.** It marks both. To hash all of each row costs 35 to 79 ns, so only the key is hashed, and its top 16 bits rank the rows. The rest of a row is hashed only if that rank is among the least.
I first took the other 16 bits from the top of the row's hash. Where all other columns are constant those follow from the key's, and a quarter of files of 3,000 rows lost their digest to a repeat.

**Cost.** Two more marks for each file. Reading a row of plain CSV took 85, 96 and 109 ns, against 81, 83 and 97, in alternate runs on an overloaded machine.

**Test.** `TestAMendedFileIsKnownByItsLastRowsOnceItsKeysAreGone`, `TestANightIsKnownInAnyOrderOnceItsKeysAreGone`.
