# iceberg-struct-loads-dropped-fields-once-old-schemas-are-removed

- **Found by** a tester, which is a model, in its part "connectors".
- **Showed:** A struct loaded with its dropped fields and old names.
- **Cause:** Changes were looked for only among the schemas that the metadata still kept.
- **Fix:** Each file's nested fields are compared with the table's, by id and name. A column that differs is refused, as the manual says.
- **Cost:** A field in plans, so the check begins with cluster version 6.
- **Test:** `TestAnIcebergStructMustHaveTheFieldsOfItsTable` in test/sources.
