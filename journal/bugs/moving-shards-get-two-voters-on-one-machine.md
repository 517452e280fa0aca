# moving-shards-get-two-voters-on-one-machine

- **Found by** a tester, which is a model, in its part "scale".
- **Showed:** The loss of one machine during moves left shards without a majority.
- **Cause:** A move promoted the new voter, and later removed any old one. Meanwhile a machine had two votes of three or four.
- **Fix:** One joint change of Raft's swaps the newcomer for the voter on its machine: see [swapping voters](../swapping-voters.md).
- **Cost:** A new kind of log entry, which earlier releases cannot read.
- **Test:** `TestAnyOneMachineMayGoAtEveryStepOfAMove` in membership; `TestMachineMayBeLostWhileReplicasMove` in test/faults.
