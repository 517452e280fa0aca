# skip_loaded undid writes after a LOAD DATA job

**Found by** a tester (a model), who reviewed 568d8b8f.

**Showed** An import of the same file overwrote an UPDATE, or brought a deleted night back.

**Cause.** To spare a refusal, 568d8b8f no longer marked a LOAD DATA's own bytes if its file gave the keys.

**Fix.** e89d2d1c marks them under any key again.

**Cost.** Refilling such a file by IMPORT needs `reload`.

**Test.** `TestAnImportRefillsWhatALoadDataJobStoredUnderItsOwnKeys`.
