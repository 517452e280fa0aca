# iceberg-struct-loads-dropped-fields-once-old-schemas-are-removed

- **Found by** a tester, which is a model, in its part "connectors".
- **Showed:** A struct loaded with its dropped fields and old names.
- **Cause:** Changes were looked for only among the schemas that the metadata still kept.
- **Fix:** Each file's nested fields are found by id, and read under the table's present names. Dropped ones are left out, and added ones are null.
- **Cost:** A field in plans, so this begins with cluster version 6.
- **Test:** `TestAnIcebergStructHasTheFieldsOfItsTable` in test/sources.
