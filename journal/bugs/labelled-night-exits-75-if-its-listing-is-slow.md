# `bulkhead import --label` exited with 75 for a published night

**Found by** a tester (a model), part "operations".

**Showed.** The command was repeated for a night whose listing takes 20 s. It tried for two minutes and exited with 75, every time.

**Cause.** To attach, the statement lists the files again. The client ended each try after 15 s, and so took a slow answer for a silent node.

**Fix.** The client waits for as long as the node answers a second connection, as it does for other slow statements. Both now share one loop of tries.

**Cost.** One more login for each command.

**Test.** `TestACommandAttachesToANightWhoseListingIsSlow`.
