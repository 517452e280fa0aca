# A LOAD DATA's label stops attaching at `upgrade finish` (open)

**Found by:** a tester (a model), part "operator".

**Showed:** A labelled LOAD DATA whose SET reads a variable ran on an upgraded node before the finish. Repeated after it, it got 1105. No row is wrong.

**Cause:** Variables are spelled by the cluster's version. A label from between the two releases has neither today's fingerprint nor 0.6.0's.

**Not fixed,** and no fix was tried. It needs a third spelling to compare with.

**Test:** `TestTheLabelOfALoadDataWithAVariableOutlastsTheFinish`, which is expected to fail.
