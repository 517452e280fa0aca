# An empty pipe used up a label

**Found by** a tester, which was a model, on real processes.

**Showed.** The program that fed `import - --local --label` failed. The import succeeded with no rows, and the label then refused the real ones.

**Cause.** An empty pipe was an empty file.

**Fix.** The command refuses one under a label (86ba5c4b). Leaving the label out instead would let a second, empty run of a `replace_where` remove the night.
The same tester followed a refusal's advice of `mark_loaded` with its whole wildcard, and so marked a new file. Nothing tells that from a file which the table holds, so the advice now says which files to name.

**Cost.** A night that is meant to be empty must come as a file.

**Test.** `TestImportSendsTheClientsOwnFiles`.
