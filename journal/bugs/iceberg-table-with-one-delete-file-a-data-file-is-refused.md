# An Iceberg table with one file of deletes in each partition was refused

**Found by** a tester (a model), part "connectors".

**Showed** with 101 partitions by integers such as 20270105.

**Cause.** A partition's key printed integers as characters, so all large or negative ones were alike.

**Fix.** Partitions match by value.

**Test.** `TestIcebergPartitionsMatchByValue`.
