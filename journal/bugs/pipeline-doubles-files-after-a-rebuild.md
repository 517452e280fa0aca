# A pipeline doubled files after a query had rebuilt its table

**Found by** two testers (models), who tried to break the fixes.

**Showed.** After INSERT … SELECT and RENAME, a pipeline loaded a file that an IMPORT had loaded, a grown copy of one of its own, and one from before its CREATE.

**Cause.** A shortcut took the table's files for declared whenever a pipeline asked. But a pipeline's record has only whole contents, and only of its own files.

**Fix.** The shortcut is deleted, so a pipeline meets the same doubt as any import. Its error no longer advises RETRY with FILE there.

**Cost.** At first, new files failed after such a rebuild until the old ones were marked. The table now [inherits the old one's ledger](../what-a-query-hands-on.md), so they load.

**Tests.** `TestAPipelineRepeatsNoFileOfATableThatAQueryRebuilt`, `TestAFileThatCameDuringARebuildLoads`.
