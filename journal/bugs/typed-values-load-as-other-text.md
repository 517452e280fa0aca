# Some typed values loaded as other text

**Found by** a tester (a model), part "connectors", as leads, and by the fixer (a model) in reading the code.

**Showed** as "(a decimal of 80 bytes)" and "(not a time of day)" in a text column, as 12 for an Avro decimal of 125.94, and as the symbol of another Avro enum.

**Cause.** The readers spelt a remark, and counted on the column to refuse it. A decimal's marks on an Avro field, and not on its type, were ignored. A full name was first looked up within the namespace.

**Fix.** Such a value fails its file. The marks count, and a name with a dot is a full one.

**Cost.** `max_bad_rows` no longer skips such a value.

**Test.** `TestATypedValueLoadsAsItIsMeantOrNotAtAll`.
