# Commands did not outlast the loss of a node

Also import-gives-up-when-its-first-node-stops. **Found by** testers (models), parts "operator" and "leads".

**Showed.** `check` exited 75 if its node was killed, and hung if it was paused. `import` exited 75 if the first address was just stopping.

**Cause.** Only the statements about one job were repeated elsewhere, under a time limit that a check cannot have. And any refusal of a login counted as the cluster's answer.

**Fix.** `sqlclient.Repeat` pings the node over a second connection while a statement runs, and sends it to another if the node is lost or silent
for 15 s. `check`, `jobs`, `drain` and `give-up` use it. A login that gets 1053 or 1297 goes to the next address.

**Cost.** One more connection for those commands.

**Tests.** `TestCheckOutlastsTheLossOfItsNode`, `TestCommandPassesOverANodeThatIsStopping`.
