# A failing store switched a check off

**Found by** a tester (a model), part "files".

**Showed** as a damaged upload in parts that loaded with no warning, after one second of 500s or from a store that tells no sizes.

**Cause.** Three refusals of any status counted as a store that lacks the feature, and nothing reported an object that went unchecked.

**Fix.** A passing refusal counts only while the store serves the object's first byte, and a server error only after about three seconds. Otherwise the question is retried as any read is. An object that stays unchecked gives the job a warning.

**Cost.** A store that always answers such questions with 500 costs three seconds a minute on each node. At first it cost that for each object: a tester (a model) saw 60 small files take 52 s, against 1.5 s on 0.8.0. So a node remembers for a minute, or until an answer, that a bucket has outlasted all tries of a question, and gives it three meanwhile.

**Test.** `TestAFailingStoreSwitchesNoCheckOff`, `TestOnlyTheFirstObjectWaitsOutAQuestionThatAlwaysFails`, `TestAnObjectThatCannotBeCheckedLoadsWithAWarning`.
