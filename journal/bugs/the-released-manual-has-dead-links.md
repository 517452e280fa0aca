# The released manual has dead links

**Found by** a tester (a model), as a lead with no script.

**Showed.** In the tarball of `make release`, some 40 links led nowhere. The manual also left out `kms:GenerateDataKey`, which directory buckets and backups need under KMS.

**Cause.** The pages link to source files, which the tarball lacked.

**Fix.** It has those files, and the manual names the permission.

**Cost.** None.

**Test.** `TestLinksResolve`, which now checks the manual as it is released.
