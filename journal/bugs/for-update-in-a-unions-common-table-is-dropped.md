# FOR UPDATE in a UNION's common table was dropped

**Found by** a tester (a model), part "queries". Script: `for-update-in-a-unions-common-table-is-dropped`.

**Showed.** Write skew got through a locking read.

**Cause.** The walk that notes locks and hints passed over a UNION's WITH.

**Fix.** The gateway now walks the whole statement.

**Test.** A case of `TestForUpdateProtectsWhatItRead`.
