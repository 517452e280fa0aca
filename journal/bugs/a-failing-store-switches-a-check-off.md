# A failing store switched a check off

**Found by** a tester (a model), part "files".

**Showed** as a damaged upload in parts that loaded with no warning, after one second of 500s or from a store that tells no sizes.

**Cause.** Three refusals of any status counted as a store that lacks the feature, and nothing reported an object that went unchecked.

**Fix.** A passing refusal counts only while the store serves the object's first byte, and a server error only after about three seconds. Otherwise the question is retried as any read is. An object that stays unchecked gives the job a warning.

**Cost.** A store that always answers such questions with 500 costs three seconds for each.

**Test.** `TestAFailingStoreSwitchesNoCheckOff`, `TestAnObjectThatCannotBeCheckedLoadsWithAWarning`.
