# A copy lost its source's record of loaded files

**Found by** two testers (models), parts "core" and "history", by reading the code. Its test reproduced it.

**Showed** when the source of IMPORT INTO ... FROM TABLE was dropped, truncated or reloaded just after the copy's claim, or before a
coordinator that took over had begun. The copy had the rows, and `skip_loaded` read their files again: without a unique key, a night twice.

**Cause.** The rows were read at the job's version, but the records, and the catalog's word on which of them count, at the present.

**Fix.** Both are read at the job's version, which the safe point cannot pass. A job with a draft gives that version up, so the records
are copied before any row is, and not again once the draft stands.

**Cost.** A copy no longer reads rows while it copies the records.

**Test.** `TestACopyInheritsTheFilesThatItsSourceHadAtTheClaim`.
