# A cancelled import panics in its node (open)

**Found by:** a tester (a model), who checked a record of requests.

**Showed:** A recovered panic in `guardReload`. In 0.6.0 it ends the node.

**Cause:** Its goroutines use the named result `g`, which a return with an error sets to nil.

**Not fixed.** The fix, a local variable, was not finished with its test.

**Test:** None.
