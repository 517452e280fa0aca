# Avro fields that were left out escaped the limit on expansion

**Found by** a tester (a model), part "access".

**Showed** with a file of 7 kB, whose arrays of NULLs were spelt as 384 GB, past a cancel.

**Cause.** The limit and the context were looked at after a batch, which only kept text could end.

**Fix.** Both are looked at after each value.

**Test.** `TestAvroFieldsThatAreLeftOutCountAtOnce`.
