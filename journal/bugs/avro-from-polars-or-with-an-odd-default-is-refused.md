# Avro from Polars, or with an odd default, was refused

**Found by** a tester (a model), part "connectors".

**Showed** for a record named "", and for a default that did not fit its type.

**Cause.** The library judged parts of the schema that reading does not need.

**Fix.** Defaults are dropped, and a record with no name gets one.

**Test.** `TestAvroNeedsNoNameAndNoDefaults`.
