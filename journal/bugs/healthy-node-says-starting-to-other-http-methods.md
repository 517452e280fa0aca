# A healthy node said "starting" to other HTTP methods

**Found by** a tester (a model), part "clients".

**Showed** as 503 for OPTIONS or POST of `/readyz`.

**Cause.** The paths of a starting node take any method, and only GET was taken over.

**Fix.** Any method but GET and HEAD gets 405.

**Test.** `TestOnlyGetAndHeadAreServed`.
