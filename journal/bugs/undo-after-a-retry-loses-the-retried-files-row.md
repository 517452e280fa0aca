# An UNDO after a RETRY lost the retried file's row

**Found by** a tester (a model), who tried to break the fixes.

**Showed.** Under `'replace'`, a retried file left out a row that a later file had. An UNDO of the later file deleted that row, and the retried file stayed `loaded`. Any slow import that a later one had overtaken lost rows in the same way.

**Cause.** The later job had replaced nothing, so its undo had nothing to bring back. The row that should come back was never stored.

**Fix.** The write that publishes such an import logs the keys that it left out, for as long as the past is kept. An undo fails if it would leave one of those without a later import's row, and names the job to undo first.
To fail the retried file would have been less code, but would refuse every RETRY behind a correction, and leave plain imports as they were.

**Cost.** One more read of the catalog for each shard of an undo. If the keys take over 64 KiB only their bounds are logged, so an undo may be refused needlessly.

**Tests.** `TestAnUndoTakesNoRowThatARetriedFileHasLeftOut`, `TestAnUndoTakesNoRowThatAnOvertakenImportHasLeftOut`.
