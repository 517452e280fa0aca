# Changes of the metas were not audited

**Found by:** a tester (a model), part "access".

**Showed:** `add-meta` and `remove-meta` left no audit line.

**Cause:** They call the metas directly, and only gateways wrote such lines.

**Fix:** A meta logs these commands and `give-up-meta`, with the caller's address.

**Cost:** A request that one meta passes on is logged by both.

**Test:** `TestAChangeOfTheMetasIsAudited`.
