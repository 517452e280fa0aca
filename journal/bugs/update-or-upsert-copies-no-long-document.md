# An UPDATE or an upsert that copies a long document gives 1038

**Found by** a developer (a model), beside [the fix of INSERT … SELECT](insert-select-of-a-long-document.md).

**Showed.** On 1 GiB, `UPDATE t SET k = j` fails for a document of 2.5 million numbers, which 60131d5 copied. An upsert from a query copies that one. Both statements fail for 5 million, in 60131d5 too.

**Cause.** `passesOver` lets a document stay text in neither statement, and parsed documents now count against `--memory`.

**Fix.** It stays text if an UPDATE copies it to a column that no assignment reads, or if no assignment of an upsert computes with it. At first all of them had to be copies, so that `n = n + 1` beside the copy still gave 1038.

**Cost.** An upsert with a subquery in an assignment still parses the query's documents.

**Test.** `TestALongDocumentIsCopiedByUpdateAndUpsert`.
