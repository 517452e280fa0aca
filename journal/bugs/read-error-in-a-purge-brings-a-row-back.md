# A read error in a purge brought a removed row back

**Found by** a tester (a model), part "leads".

**Showed.** One EIO between a row's tombstone and its old version: the purge deleted the tombstone alone, and clients saw the row again.

**Cause.** `merge` took an iterator that had failed for one at its end. `cleanPlain` committed its batch before `Close` reported the error.

**Fix.** `merge` returns both iterators' errors. The other walks that write (collection, rewrites, unpacking) were read for the same
mistake: each checks its iterator before it commits. It costs nothing.

**Test.** `TestAPurgeThatMeetsAReadErrorBringsNothingBack` fails each of a purge's reads in turn.
