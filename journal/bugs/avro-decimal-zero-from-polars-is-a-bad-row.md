# A decimal zero from Polars was a bad row

**Found by** a tester (a model), part "connectors".

**Showed** as a bad row, or as the words "(a decimal of 0 bytes)" in a text column.

**Cause.** Polars writes zero as no bytes, which `spell.Decimal` took for damage.

**Fix.** No bytes are zero.

**Test.** `TestAnAvroDecimalOfNoBytesIsZero`.
