# INET6_ATON of bytes panicked

**Found by:** a tester (a model), part "queries".

**Showed:** A VARBINARY operand gave 1105.

**Cause:** The engine's function takes only text.

**Fix:** Bytes are converted first, also for IS_IPV4 and IS_IPV6.

**Cost:** None.

**Test:** `TestAnAddressMayBeBytes`.
