# Calls stay with a slow node

**Found by** CI, where seed 33 of `TestFaultsThatOnceBrokeAPromise` took 39.9 s, and by a tester (a model). Script: `imports-wait-for-calls-to-a-slow-node-that-leads-nothing`.

**Showed.** With one node of four on a link of 1 Mbit/s, imports of a few seconds ended a minute late. The metas had called the node slow within 7 s.

**Cause.** A call left its node only if that was silent, and a slow link never is. So the calls that were under way crossed the link, to be told that the node led nothing.
Three more waits ignored the verdict. A slow leader had to hear of it and hand over through that same link. It was still streamed every file. And a replica that
lacked a file waited for a slow sender, or took it from whichever peer answered first.

**Fix.** A call leaves a slow node as soon as its shard has another leader. After a second, the prompt followers of a slow leader elect one of themselves, by a pre-vote that
changes nothing if it fails. A slow replica gets a stream only if a majority needs it. A slow sender is not waited for, is asked 3 s after the prompt ones, and is left if the verdict comes midway.

**Not changed.** `Spread` still asks every voter and takes the first majority. Leaving the slow one out would have it wait for ever on a prompt one whose disk hangs.

| Seed 33, 24 runs each | Load average | Least | Median | Most |
|---|--:|--:|--:|--:|
| Before | 15 to 100 | 6.9 s | 17.5 s | 28.8 s |
| After | 104 to 237 | 4.3 s | 5.8 s | 9.5 s |

The parts were not measured one by one.

**Cost.** Writes that a deposed leader had under way are sent again. A slow replica fetches its files after their entry, so it lags for longer.

**Tests.** `TestCallLeavesANodeThatIsCalledSlowOnceAnotherLeads`, `TestFollowersDeposeASlowLeaderThatDoesNotHandOver`, `TestSlowReplicaIsSentAFileOnlyIfAMajorityNeedsIt`, and three of `Spread` beside that.
