# Five nested NULLIFs panicked

**Found by:** a tester (a model), part "access".

**Showed:** A generated column, an import's SET and a CHECK with them gave 1105.

**Cause:** A long operand is held at the end of the row. What reads it names no column, so it passed for a constant.

**Fix:** It gets no kernel.

**Cost:** None.

**Test:** `TestWhatHasNoKernelIsStillGenerated`.
