# Rate limited rewrite freezes writes for half a minute

**Found by:** a tester (a model), part "caveats".

**Showed:** Under `bulk_rate_limit`, a change of type stopped all writes for 30 s.

**Cause:** The last pass kept to the limit while writers waited for it.

**Fix:** A pass that loads or writers wait for has no limit.

**Cost:** Those passes may briefly exceed the limit.

**Test:** `TestThePassThatWritersWaitForHasNoRateLimit`.
