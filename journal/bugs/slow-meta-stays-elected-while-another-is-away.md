# A slow meta stays elected while another is away

**Found by** a model, by reading.

**Showed.** With one meta down, the elected one kept its place behind a full link.

**Cause.** The two that are left share one link, and neither can tell whose end is slow.

**Fix.** Three nodes, drawn anew for each round, stand in for the absent meta. Each must answer the follower quickly, and find the leader's echo slow too.

**Cost.** Two calls, which nodes of 0.6.0 don't answer, so the meta keeps its place among those. Each write of the catalog still crosses the slow link, but the nodes' calls no longer fill it.

**Test.** `TestElectedMetaOnAFullLinkLosesItsPlaceWhileAnotherIsAway` and `TestTheLeadIsTakenFromASlowLeaderWhileTheThirdMetaIsAway`.
