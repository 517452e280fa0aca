# The alerts about disks never fired for a meta

**Found by:** a tester (a model), part "operator".

**Showed:** A meta with under 400 MiB free had no metric of it.

**Cause:** Only a node's collector had the gauge.

**Fix:** Every member has it.

**Cost:** None.

**Test:** The check of every member's `/metrics` in `test/ops/ports_test.go`.
