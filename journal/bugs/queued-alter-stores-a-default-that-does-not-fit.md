# A queued ALTER stored a default that did not fit

**Found by** a tester (a model), part "leads".

**Showed.** SHOW CREATE TABLE, INSERT and other ALTERs then failed.

**Cause.** An ALTER that builds an index checked its default only when it arrived.

**Fix.** It is read at its turn: see waiting-alter-loses-its-place. A default that is stored already no longer bars reads or other ALTERs.

**Cost.** None.

**Test.** `TestAQueuedDefaultMustFitTheColumnAtItsTurn`.
