# The undo of a removal doubles a night that was loaded again

**Found by** a tester, a model, in the part core.

**Showed** A night was deleted and loaded again under generated keys. UNDO of the DELETE then stored it twice.

**Cause** The second load relied on an empty range of keys, which the undo filled again.

**Fix** A load that repeats an input under other keys records that. The undo of an earlier removal is refused while it stands.

**Cost** `reload` and `replace_where` now look up their input too.

**Test** `TestARemovalIsNotUndoneOnceItsRowsHaveBeenLoadedAgain`.
