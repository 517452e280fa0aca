# one-meta-down-one-restarted-holds-job

- **Found by** a tester, which is a model, in its part "history".
- **Shows:** With one of three metas down, a restart of another stops the cluster and its jobs until the first is back.
- **Cause:** A restarted meta [never votes as the member that it was](../restarting-metas.md).
- **Why no fix keeps that rule:** Let A be down, B restarted and C running. In one history B's disk is current. In another, A and B confirmed
  a publish that C never heard of, and B came back on a copy from before it. B and C hold the same bytes in both, so whatever lets them serve in the first loses
  that publish in the second. The one exception is a C that led without a break until B stopped, and so has every entry. Using that needs a
  forced change of etcd's members while A may be alive, and helps only when the survivor happens to lead. It was not tried.
- **Without a majority of metas** no job can end for the same reason: the metas that are away may have confirmed its publish.
- **Fix:** The argument above assumes that the two have only their folders. They now [take the first one's vote away, and keep marks outside their folders](../a-second-fault.md). It remains only if the second loses power before they have prepared.
- **Test:** `TestOneMetaDownAndAnotherRestarted` in test/faults, and `TestTwoMetasFailTogetherAndOneRestarts` in test/meta.
