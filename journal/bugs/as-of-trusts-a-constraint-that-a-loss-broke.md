# AS OF trusted a constraint that a loss had broken

**Found by:** a model, from reading the code.

**Showed:** A moment between the acceptance of a loss and the drop of a broken NOT NULL could be read, under the old definition.

**Cause:** Only the present definition was held back until its rows were checked.

**Fix:** Such a moment is refused, as its statements were at the time.

**Cost:** It takes cluster version 6.

**Test:** `TestThePastIsNotReadUnderAConstraintThatALossBroke`.
