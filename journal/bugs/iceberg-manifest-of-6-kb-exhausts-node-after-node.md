# A short Iceberg manifest exhausted node after node

**Found by** a tester (a model), part "access".

**Showed** with an unknown field of 60 nested records, each with two of the one before.

**Cause.** Manifests went to the library's decoder, with a bound only on their stored bytes.

**Fix.** They share the header, schema and blocks of the Avro reader. A schema under which few bytes stand for many values is refused, and a cancel is noticed at each record.

**Cost.** A manifest is held whole while it is read, within the bound that it had. Its schema may have 2,000 types, where the specification's has under 100.

**Test.** `TestAManifestWhoseSchemaMultipliesValuesIsRefused`.
