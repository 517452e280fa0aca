# A slow coordinator makes its job late

**Found by** a tester (a model), and by fault seed 33 on an overloaded machine. Script: `slow-coordinator-makes-job-late`.

**Showed.** In seed 33 a job took 57 s, and once was aborted as stalled. Its node judged its link slow after 7 s, but its handover landed only a minute later.

**A wrong guess.** That the handover waited for the running step. Starting it at once (`a9eef88`) changed nothing, and was undone: all of that node's handovers landed only when the link healed.

**Open.** The handover's own transaction does not get through. It reads several records, one after another, over the slow link, and begins again if its revision is compacted meanwhile,
which that node's log shows for another read. It may have got worse since `60131d5`. Left to try: have the successor make the write, after one call.

**Test.** Seed 33 in `TestFaultsThatOnceBrokeAPromise` shows it now and then. Its promise of time is marked as expected to fail, and the other promises still count.
