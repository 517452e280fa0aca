# A pipeline loaded half of a local file

**Found by** a tester (a model), part "features".

**Showed.** A failed file was being sent again when RETRY ran. The table got 4 of 15 rows, and 12 for 12345.

**Cause.** Only the listing asked for 2 s of quiet. A try that found the file changed took the new edition at once.

**Fix.** `Watch.Vet`, which comes before every load, asks too.

**Cost.** Under `on_duplicate`, later files pause while it is tried again.

**Tests.** `TestARetryWaitsForALocalFileThatIsBeingWritten`.
