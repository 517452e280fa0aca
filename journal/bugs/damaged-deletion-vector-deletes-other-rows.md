# A damaged deletion vector deleted other rows

**Found by** `FuzzDeletionVector`, written by the fixer (a model).

**Showed** as a vector of four positions, of which a search found one.

**Cause.** A vector in the log has no checksum, and the library searches a bitmap without checking its order.

**Fix.** The positions are read in turn, and must ascend.

**Cost.** One pass over a file's deleted positions for each piece.

**Test.** `FuzzDeletionVector`, with the input that it found.
