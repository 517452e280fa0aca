# Given-up metas that still run make a second catalog

**Found by** a model.

**Fixed** by [a refusal and a roll call](../last-moments.md#a-second-catalog).

**Tests.** `TestMetasThatWereGivenUpBehindACutServeNothing` and `TestTheLastMetaServesNobodyWhileANodeMayFollowTheOthers`.
