# three-of-five-metas-serve-nothing-while-two-keep-failing (open)

- **Found by** a tester, which is a model, in its part "review". 0.4.0 has it too.
- **Shows:** With three of five metas healthy, nobody could log in for 125 s, in 4 of 4 runs. The other two restarted every second, or had hung syncs.
- **Cause, by reading:** `1c10c8d` makes a voter of a learner that has been silent for 3 s (internal/cluster/meta/peers.go). Each restart resets that clock, and a learner that answers but never catches up is never silent.
- **Fix:** None has been tried, and there is no test yet.
