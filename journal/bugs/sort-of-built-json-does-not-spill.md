# A sort of built JSON did not spill

**Found by** a tester (a model), part "queries". Script: `sort-of-built-json-does-not-spill`.

**Showed.** Sorting the results of JSON_OBJECT gave 1038.

**Cause.** A document was spilled as text, and only if that read back in the same types.

**Fix.** A document is packed as a tree, each scalar in its own type.

**Test.** `TestASortOfBuiltJSONSpills`.
