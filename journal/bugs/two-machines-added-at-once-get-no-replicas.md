# two-machines-added-at-once-get-no-replicas

- **Found by** a tester, which is a model, in its part "operator".
- **Showed:** A cluster that grew from one machine to three in one step never spread, drained or rebuilt.
- **Cause:** The plan changes one replica at a time, and took only a change that reached all three machines.
- **Fix:** It takes a change that gains a machine, and for a leaving node one that loses none.
- **Cost:** None.
- **Test:** `TestMachinesThatAreAddedAtOnceGetTheirReplicas` and `TestNodeIsDrainedThoughItsShardsCannotYetBeSpread` in placement.
