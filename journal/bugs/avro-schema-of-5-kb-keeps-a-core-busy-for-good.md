# A short Avro schema kept a core busy for good

**Found by** a tester (a model), part "access".

**Showed** with 40 nested records, each with two defaults of the one before.

**Cause.** The library works out every default, here in 2^40 steps.

**Fix.** Defaults are dropped before the library sees the schema. Only a reader with another schema would need them.

**Test.** `TestAvroNeedsNoNameAndNoDefaults`.
