# The import command runs a correction at a later place

**Found by:** testers, models, on 0.8.0.

**How it showed:** A node paused as `bulkhead import --with replace_where` reached it. After 15 s the command sent it through another node, and it removed a batch that had been confirmed meanwhile.
In a second script Ctrl-C cancelled that repeat. The paused node then woke, found the label free, and ran the first try.

**Cause:** Only the label made the tries one import. It says nothing of their place, and a cancelled or failed job gives it up.

**Fix:** The command reads the catalog's revision, and sends all tries as one request with it (`fence.Sending`). They share a receipt, which outlasts the job's failure.
A repeat that overwrites rows is refused if its table may have had an import since that revision. A refused repeat withdraws the request, so an earlier try cannot run afterwards. A try that is older than the receipts gets 1180.
`bulkhead sql` no longer repeats such a statement after a refusal for overload.

**Not built:** To give the repeat the first try's place. A `replace_where` would enter the queue's past, where later imports have already looked.

**Cost:** One more round trip for the command. Beside a feed, a correction whose node is lost at that moment exits with 75.

**Tests:** `TestACommandSendsNoCorrectionAgainBehindALaterImport`, `TestACancelledImportsFirstTryNeverRuns`.
