# Copies of all of a shard's nodes that are a moment old go unnoticed

**Found by** a model.

**Fixed** by [marks](../a-second-fault.md#marks-outside-the-folder), and after a power cut by [telling a meta](../last-moments.md).

**Tests.** `TestCopiesOfAllOfAShardsNodesThatAreOnlyAMomentOldAreRefused` and `TestTheLastStatementBeforeAPowerCutIsMissed`.
