# A cancelled rewrite of a wide table crashed its node

**Found by** a tester (a model), part "review".

**Showed** as a nil pointer, once in some hundreds of cancelled rewrites.

**Cause.** After a failed read a `kv.Tx` looked empty, and its transition ran on.

**Fix.** A failed read ends the transition at once.

**Test.** `TestAFailedReadEndsItsTransition`.
