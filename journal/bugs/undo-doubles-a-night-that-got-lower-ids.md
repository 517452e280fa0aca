# UNDO doubled a night that a query had given lower ids

**Found by** a tester (a model), who reviewed 568d8b8f.

**Showed** The removed rows came back beside their renumbered copies.

**Cause.** The undo trusted a range of keys, though a query can give any.

**Fix.** cc69c0d4 trusts no range once a query has stored rows.

**Cost.** Some harmless undos are refused.

**Test.** `TestARemovalIsUndoneAfterAQueryAndAnotherNightsReload` is the expected failure for its cost.
