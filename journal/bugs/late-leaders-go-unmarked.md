# Late leaders go unmarked

**Found by** models, in the logs of two fleets.

**Showed.** On 400 machines all 33 marks were taken after two nights, most by nodes that had only been unlucky. On 96, one full node was the last in 87 of 171 slow ticks, and was never marked.

**Cause.** A mark stood for five to ten minutes, and kept the node's partners from being marked too. And a node had to take 2.5 times as long as nine in ten, which none does while many are full.

**Fix.** A mark that is a minute old gives way to a new one. The last node of a tick gets half a point if it takes 2.5 times as long as the median one, so about four such ticks mark it.

**Cost.** A node that is still late can lose its mark early, and then holds up two more ticks. Neither change has been timed.

**Test.** `TestAnOldMarkGivesWayToANodeThatIsLateNow`, `TestANodeThatKeepsBeingTheLastOfManySlowOnesIsLate`.
