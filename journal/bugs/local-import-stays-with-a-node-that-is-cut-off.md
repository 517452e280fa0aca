# A local import stayed with a node that was cut off

**Found by:** a tester (a model), part "operator".

**Showed:** The job failed each time, since no other node could read its file.

**Cause:** A file of which no peer took a copy counted as stored.

**Fix:** That is error 1297 now, on which the command turns to its next address.

**Cost:** A file is refused if other nodes are up and none takes it.

**Test:** `TestANodeThatIsCutFromItsPeersSaysSo`.
