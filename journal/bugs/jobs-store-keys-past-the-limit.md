# Jobs stored keys past the limit

**Found by** a tester (a model), part "jobs".

**Showed.** A collation can make 20 KB of a `VARCHAR(700)`. INSERT refused such a key, an import or index build stored it, and no UPDATE of the row worked afterwards.

**Cause.** An import measured only unique entries, and an index build none.

**Fix.** An import measures all entries, and a build fails with 1071. A write measures only the entries that it changes, so rows that are stored already can be updated.

**Cost.** A build takes each batch's longest cells. An import with long text in a plain index makes those entries once more, to measure them.

**Test.** `TestJobsRefuseTheKeysThatInsertRefuses`.
